// Marks the check of one of the README's known issues as expected to fail.
#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <iostream>
#include <string_view>

namespace mendfs {

// Prints `observation`, and fails the test if `is_kept`: the known issue then needs a plain expectation.
inline void ExpectBrokenPromise(bool is_kept, std::string_view observation) {
  std::cout << "known issue: " << observation << '\n';
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_kept) << "broken promise", "broken promise");
}

}  // namespace mendfs
