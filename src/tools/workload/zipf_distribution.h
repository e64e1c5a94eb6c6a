// Uneven traffic, where a few directories are far busier than the rest.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstddef>
#include <random>
#include <vector>

namespace mendfs::bench {

// Index i has the weight (i + 1) ^ -exponent.
class ZipfDistribution {
 public:
  // REQUIRES: count > 0.
  explicit ZipfDistribution(size_t count, double exponent = 1) {
    double total_weight = 0;
    for (size_t rank = 1; rank <= count; ++rank) {
      total_weight += std::pow(rank, -exponent);
      cumulative_weights_.push_back(total_weight);
    }
  }

  // REQUIRES: 0 <= quantile <= 1.
  size_t GetIndex(double quantile) const {
    return std::ranges::lower_bound(cumulative_weights_, quantile * cumulative_weights_.back()) -
           cumulative_weights_.begin();
  }
  size_t DrawIndex(std::mt19937_64& generator) const {
    return GetIndex(std::uniform_real_distribution()(generator));
  }

 private:
  std::vector<double> cumulative_weights_;
};

}  // namespace mendfs::bench
