// The feature levels, request codes and tagged field numbers that are reserved for planned features, so that
// those can be built in any order. docs/upgrades.md has the rules. When a number comes into use, move it from
// here to its table.
#pragma once

#include "base/program_info.h"

namespace mendfs {

// A level belongs to a release, and all features that first appear in that release share it. The first of
// them raises max_feature_level in base/build_info.cc. A release moves the features that it lacks to the next
// level. Level 0 is that of release 0.3.0.
inline constexpr FeatureLevel kNextFeatureLevel = 1;

inline constexpr FeatureLevel kTrashPinsLevel = kNextFeatureLevel;
inline constexpr FeatureLevel kRepairFlagsLevel = kNextFeatureLevel;
inline constexpr FeatureLevel kCreatorLeasesLevel = kNextFeatureLevel;
inline constexpr FeatureLevel kNarrowDirectoriesLevel = kNextFeatureLevel;
inline constexpr FeatureLevel kSharedNameRegistersLevel = kNextFeatureLevel;
inline constexpr FeatureLevel kAccessControlListsLevel = kNextFeatureLevel;

// Each feature owns a block of numbers, which it takes in rising order as request codes, as status codes, and
// as the field numbers of any tagged structure, stored or sent. Other changes take the next free number below
// 100. A field from 16 on takes one more byte than a lower one, so a few low ones are reserved for frequent
// use.
//
//   feature                          block      low field numbers
//   repair flags                     110-119    HeaderExtension 4-5
//   creator leases                   120-129    AcceptRequest's extension 4, AcceptReply's extension 1
//   narrow directories               130-139
//   shared name registers            140-149    ReadRequest's and ReadReply's extensions 1-2
//   slot moves                       150-169
//   projects, usage and quotas       170-179    AcceptRequest's extension 5-6
//   trash                            180-189
//   client counters                  192-199
//   access control lists             200-209

}  // namespace mendfs
