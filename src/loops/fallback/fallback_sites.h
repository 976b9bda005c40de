#pragma once

#include <set>

#include "loops/translation/graph.h"

namespace alate::loops {

class ObjectModel;

/// The sites of a profile that a translation handles one lane at a time; see lane_heap.h. Each is
/// the address of a Profile::Site, or of a Profile::Scope for its list of rest arguments.
///
/// A translation starts with none. If it fails, the sites to blame are added and it starts again:
/// those that created the virtual objects in question, or else the innermost call in progress that
/// changes no existing object.
class FallbackSites {
 public:
  bool contains_site(const void* site) const { return sites_.contains(site); }
  /// `model` must be that of the translation that has thrown `failure`.
  void add_blamed_sites(const ObjectModel& model, const Unsupported& failure);

  /// Returns `translate()`, which must call add_blamed_sites if it throws Unsupported. Repeats it
  /// while that adds sites, and then throws the first failure.
  auto repeat_translation(const auto& translate) {
    constexpr int kMaxAttemptCount = 20;
    for (int attempt_count = 1;; ++attempt_count) {
      const size_t site_count = sites_.size();
      try {
        return translate();
      } catch (const Unsupported& failure) {
        if (attempt_count == 1) first_reason_ = failure.reason;
        if (sites_.size() == site_count || attempt_count == kMaxAttemptCount)
          throw Unsupported{first_reason_};
      }
    }
  }

  /// Empty if the first translation has succeeded.
  const std::string& get_first_reason() const { return first_reason_; }

 private:
  void add_origins(const ObjectModel& model, std::vector<int> objects);

  std::set<const void*> sites_;
  std::string first_reason_;
};

}  // namespace alate::loops
