#include <array>
#include <optional>
#include "cluster/wire_format.h"
#include "unit/cluster/simulation/workload.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// Each name has two possible values, which are numbered by their first byte.
class DatasetWorkload final : public Workload {
 public:
  DatasetWorkload(Simulation& simulation, const FaultInjector& faults)
      : Workload(simulation, faults) {
    world_.has_permanent_payloads = true;
    for (size_t index = 0; index < datasets_.size(); ++index) {
      datasets_[index] = {std::to_string(index), network_.draw_boolean(0.5),
                          network_.draw_boolean(0.2)};
    }
  }

  Duration start_operation() override {
    // New names keep appearing, so that some are first bound during a fault.
    const size_t name_count = std::min(datasets_.size(), 1 + ++operation_count_ / 8);
    Dataset& dataset =
        datasets_[network_.draw_boolean(0.6) ? name_count - 1 : network_.draw_integer(name_count)];
    run_on_random_node([&](ModelNode& node) {
      ++world_.dataset_operation_count;
      if (network_.draw_boolean(0.4)) return put_dataset(node, dataset);
      if (dataset.may_be_dropped && network_.draw_boolean(0.3)) return drop_dataset(node, dataset);
      network_.draw_boolean(0.5) ? read_dataset(node, dataset) : run_task(node, dataset);
    });
    return network_.draw_boolean(0.3) ? 2 * network_.conditions.max_delay : 350ms;
  }

  void check_final_state() override {
    const auto has_its_holders = [this](const Dataset& dataset) { return is_repaired(dataset); };
    history_.check(
        simulation_.wait_until([&] { return std::ranges::all_of(datasets_, has_its_holders); }),
        "datasets: a lost holder was not replaced");
    ModelNode& reader = simulation_.get_late_client();
    for (Dataset& dataset : datasets_) check_final_read(reader, dataset);
  }

 private:
  struct Dataset {
    std::string name;
    bool is_contested = false;
    bool may_be_dropped = false;
    std::set<char> confirmed_values;
    std::map<NodeId, char> read_values;
    size_t put_count = 0;
    size_t confirmed_put_count = 0;
    bool is_dropped = false;  ///< By a confirmed drop that no put can follow.
  };

  void put_dataset(ModelNode& node, Dataset& dataset) {
    const char value = static_cast<char>(dataset.is_contested && network_.draw_boolean(0.5));
    const Bytes text = value + dataset.name;
    const Payload payload = seal_payload(text, {{node.get_memory().create_blob(text, text)}});
    const auto finish = world_.begin_operation(node, "progress: a put never ended");
    ++dataset.put_count;
    dataset.is_dropped = false;
    node.get_tasks().datasets.put_dataset(
        dataset.name, compute_content_hash(text), payload, "owner", {},
        [=, this, &dataset](const std::optional<Failure>& failure) {
          finish();
          if (failure) return record_failure(*failure);
          ++dataset.confirmed_put_count;
          dataset.confirmed_values.insert(value);
          history_.check(dataset.confirmed_values.size() == 1 || faults_.has_overlapping_faults(),
                         "datasets: two values of a name were confirmed");
        });
  }

  void drop_dataset(ModelNode& node, Dataset& dataset) {
    const auto finish = world_.begin_operation(node, "progress: a drop never ended");
    const size_t earlier_put_count = dataset.confirmed_put_count;
    node.get_tasks().datasets.drop_dataset(
        dataset.name, "owner", [=, this, &dataset](const auto& failure) {
          finish();
          if (failure) return record_failure(*failure);
          dataset.is_dropped |= dataset.put_count == earlier_put_count;
        });
  }

  void read_dataset(ModelNode& node, Dataset& dataset) {
    node.get_tasks().datasets.fetch_dataset(dataset.name, begin_read(node, dataset));
  }

  void run_task(ModelNode& node, Dataset& dataset) {
    const auto group = std::make_shared<TaskGroup>();
    group->procedure =
        TaskScript{.time_before_effect = network_.draw_duration({}, 200ms), .returns_dataset = 1}
            .encode();
    group->add_task({}, dataset.name);
    group->on_done = [finish_read = begin_read(node, dataset), &result = *group] {
      if (!result.failed_index) return finish_read(result.tasks[0].result);
      finish_read(result.failure.value_or(Failure{FailureKind::kHoldersLost}));
    };
    node.get_tasks().dispatcher.submit_group(group);
  }

  DatasetStore::FetchCallback begin_read(ModelNode& node, Dataset& dataset) {
    const NodeId reader = node.get_node().get_id();
    const auto finish = world_.begin_operation(node, "progress: a read of a dataset never ended");
    const bool must_exist = is_guaranteed(dataset);
    return [=, this, &dataset](const DatasetStore::FetchResult& result) {
      finish();
      if (const auto* failure = std::get_if<Failure>(&result)) {
        history_.check(!must_exist || failure->kind != FailureKind::kInvalidName,
                       "datasets: a confirmed name was reported as invalid");
        return history_.check(!must_exist || faults_.is_affected(reader),
                              "datasets: a confirmed dataset was unreadable");
      }
      const auto& [bytes, dependencies] = std::get<Payload>(result);
      check_payload(history_, bytes, dependencies);
      history_.check(dataset.read_values.emplace(reader, bytes[0]).first->second == bytes[0],
                     "datasets: a node read two values under one name");
      history_.check(!must_exist || dataset.confirmed_values.contains(bytes[0]),
                     "datasets: a read returned another value than the confirmed one");
    };
  }

  void record_failure(const Failure& failure) {
    if (failure.kind != FailureKind::kInvalidName) ++world_.node_down_count;
  }

  bool is_guaranteed(const Dataset& dataset) const {
    return !dataset.confirmed_values.empty() && !dataset.may_be_dropped &&
           !faults_.has_overlapping_faults();
  }

  std::multiset<char> list_held_values(const Dataset& dataset) {
    std::multiset<char> values;
    for (const auto& node : simulation_.get_nodes()) {
      const Payload* payload = node->get_tasks().datasets.find_held_value(dataset.name);
      if (payload != nullptr && node->get_node().is_running()) values.insert(payload->bytes[0]);
    }
    return values;
  }

  bool is_repaired(const Dataset& dataset) {
    size_t available_count = 0;
    for (const auto& node : simulation_.get_nodes()) {
      if (!node->get_node().is_running() || node->get_member().is_client) continue;
      available_count += node->get_member().is_draining ? 0 : 1;
      if (node->get_tasks().datasets.find_held_value(dataset.name) != nullptr &&
          !node->get_tasks().directory.get_server_view().reaches_majority()) {
        return true;
      }
    }
    return list_held_values(dataset).size() != 1 || available_count < 2;
  }

  void check_final_read(ModelNode& reader, Dataset& dataset) {
    const std::multiset<char> held_values = list_held_values(dataset);
    const bool must_succeed =
        is_guaranteed(dataset) ||
        (!held_values.empty() && !dataset.is_contested && !dataset.may_be_dropped);
    const auto finish_read = begin_read(reader, dataset);
    reader.get_tasks().datasets.fetch_dataset(
        dataset.name, [=, this, &dataset](const auto& result) {
          finish_read(result);
          const auto* payload = std::get_if<Payload>(&result);
          if (payload == nullptr) {
            return history_.check(!must_succeed,
                                  "datasets: a holder was not found after the faults ended");
          }
          history_.check(held_values.count(payload->bytes[0]) == held_values.size(),
                         "datasets: a name with two values did not raise");
          history_.check(!dataset.is_dropped || faults_.has_overlapping_faults(),
                         "datasets: a dropped dataset is readable");
        });
  }

  std::array<Dataset, 10> datasets_;
  size_t operation_count_ = 0;
};

}  // namespace

std::unique_ptr<Workload> make_dataset_workload(Simulation& simulation,
                                                const FaultInjector& faults) {
  return std::make_unique<DatasetWorkload>(simulation, faults);
}

}  // namespace alate
