#include "unit/cluster/simulation/workload.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr char kGroupName[] = "workers";

class GroupWorkload final : public Workload {
 public:
  using Workload::Workload;

  Duration start_operation() override {
    run_on_random_node([this](ModelNode& node) {
      const GlobalId pid{node.get_node().get_id(), 1 + network_.draw_integer(2)};
      const bool is_member = members_.insert(pid).second;
      if (!is_member) members_.erase(pid);
      node.get_tasks().groups.set_membership(
          kGroupName, pid, is_member,
          world_.begin_operation(node, "progress: a change of a group never ended"));
    });
    return 600ms;
  }

  void check_final_state() override {
    std::erase_if(members_, [this](GlobalId pid) {
      return world_.nodes.at(pid.node)->get_node().is_crashed;
    });
    ModelNode& client = simulation_.get_late_client();
    const auto finish = world_.begin_operation(client, "progress: a group was never listed");
    client.get_tasks().groups.list_members(kGroupName, [=, this](const std::set<GlobalId>& listed) {
      finish();
      history_.check(std::ranges::includes(listed, members_), "groups: a member is not listed");
      history_.check(listed == members_, "groups: a former member is still listed");
    });
  }

 private:
  std::set<GlobalId> members_;
};

}  // namespace

std::unique_ptr<Workload> make_group_workload(Simulation& simulation, const FaultInjector& faults) {
  return std::make_unique<GroupWorkload>(simulation, faults);
}

}  // namespace alate
