#include "cluster/catalog/catalog_status.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <set>

#include "cluster/catalog/restart_barrier.h"

namespace alate {

const std::string* find_majority_machine(std::span<const CatalogStatus::Member> members) {
  for (const CatalogStatus::Member& candidate : members) {
    int vote_margin = 0;
    for (const CatalogStatus::Member& member : members) {
      if (member.role != CatalogStatus::Role::kLearner)
        vote_margin += member.machine == candidate.machine ? 1 : -1;
    }
    if (vote_margin > 0) return &candidate.machine;
  }
  return nullptr;
}

const CatalogStatus::Member* find_second_member(std::span<const CatalogStatus::Member> members) {
  const std::string* const majority_machine = find_majority_machine(members);
  if (majority_machine == nullptr) return nullptr;
  const CatalogStatus::Member* second = nullptr;
  for (const CatalogStatus::Member& member : members) {
    if (member.machine == *majority_machine || member.is_inactive) continue;
    if (second == nullptr || (member.is_up && !second->is_up)) second = &member;
  }
  return second;
}

std::string describe_second_member(const CatalogStatus::Member& member, std::string_view problem) {
  return fmt::format(
      "machine {0}, which keeps the second copy, {1}; if it is lost, run `alate decommission {0}`",
      member.machine, problem);
}

std::string describe_awaited_members(const CatalogStatus& status) {
  std::set<std::string_view> machines;
  for (const CatalogStatus::Member& member : status.members) {
    if (member.is_awaited) machines.insert(member.machine);
  }
  if (machines.empty()) return "";
  if (machines.contains(kUnlistedMachinesLabel)) {
    return fmt::format(
        "the restarted machine has no --join, and its disk may be from before others joined; if "
        "any has, start it with --join; otherwise start it with --single-machine, or run `alate "
        "cluster resume {}`",
        kUnlistedMachinesLabel);
  }
  return fmt::format(
      "the restarted machines wait for {}, which may have newer data; to continue without that "
      "data, run `alate cluster resume {}`",
      fmt::join(machines, ", "), fmt::join(machines, " "));
}

}  // namespace alate
