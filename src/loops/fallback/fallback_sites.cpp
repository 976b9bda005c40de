#include "loops/fallback/fallback_sites.h"

#include "loops/translation/object_model.h"

namespace alate::loops {

/// An object stands for the others of its family, and a choice for its alternatives.
void FallbackSites::add_origins(const ObjectModel& model, std::vector<int> objects) {
  std::set<int> families;
  while (!objects.empty()) {
    const int index = objects.back();
    objects.pop_back();
    if (index < 0 || index >= std::ssize(model.objects)) continue;
    if (families.insert(model.find_family(index)).second)
      std::ranges::copy(model.objects[index].alternatives, std::back_inserter(objects));
  }
  for (int index = 0; index < std::ssize(model.objects); ++index) {
    const void* origin = model.objects[index].origin;
    if (origin != nullptr && families.contains(model.find_family(index))) sites_.insert(origin);
  }
}

void FallbackSites::add_blamed_sites(const ObjectModel& model, const Unsupported& failure) {
  const size_t site_count = sites_.size();
  add_origins(model, failure.objects);
  for (int index = failure.call_index; index >= 0 && sites_.size() == site_count;
       index = model.calls[index].caller_index) {
    const Profile::Site& site = *model.calls[index].site;
    if (site.count > 0 && !site.has_effects) sites_.insert(&site);
  }
}

}  // namespace alate::loops
