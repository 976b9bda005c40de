#include <array>
#include <optional>

#include "unit/cluster/simulation/workload.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// Each name has two possible values, which are numbered by their first byte. Every check holds
/// under every fault; only the availability of a read depends on the faults of its node.
class DatasetWorkload final : public Workload {
 public:
  DatasetWorkload(Simulation& simulation, const FaultInjector& faults)
      : Workload(simulation, faults) {
    for (size_t index = 0; index < datasets_.size(); ++index) {
      datasets_[index] = {'(' + std::to_string(index) + ')', network_.draw_boolean(0.5),
                          network_.draw_boolean(0.3),
                          network_.draw_boolean(0.7) ? kMaxInlineFileSize : 0};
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
      if (dataset.may_be_dropped && network_.draw_boolean(0.3)) {
        return operation_count_ % 3 == 0 ? retire_dataset(node, dataset)
                                         : drop_dataset(node, dataset);
      }
      if (network_.draw_boolean(0.1)) return list_datasets(node, dataset);
      network_.draw_boolean(0.5) ? read_dataset(node, dataset) : run_task(node, dataset);
    });
    return network_.draw_boolean(0.3) ? 2 * network_.conditions.max_delay : 350ms;
  }

  void check_final_state() override {
    history_.check(wait_for_holders(), "datasets: the holders were not reconciled");
    ModelNode& client = simulation_.get_late_client();
    for (Dataset& dataset : datasets_) check_final_read(client, dataset);
    history_.check(simulation_.wait_until([this] { return final_read_count_ == datasets_.size(); }),
                   "progress: a read of a dataset never ended");
    simulation_.check_repair();
    for (Dataset& dataset : datasets_) {
      if (is_in_catalog(dataset)) drop_dataset(client, dataset);
    }
    history_.check(simulation_.wait_until([this] {
      return std::ranges::none_of(
          datasets_, [this](const Dataset& dataset) { return is_in_catalog(dataset); });
    }) && wait_for_holders(),
                   "leak: a dropped dataset is still held");
    network_.run_for(kUnusedValueLifetime);
  }

 private:
  /// The puts of one name, or its drops.
  struct Operations {
    size_t started_count = 0;
    size_t decided_count = 0;  ///< Those that have ended with a known outcome.
    /// If set, one has succeeded after this many of the opposite operation had all been decided.
    std::optional<size_t> superseded_count;

    bool is_latest(const Operations& opposite) const {
      return superseded_count == opposite.started_count;
    }
  };
  struct Dataset {
    std::string name;
    bool is_contested = false;
    bool may_be_dropped = false;
    size_t padding_size = 0;
    std::optional<char> value;  ///< The first that was confirmed or read.
    std::array<size_t, 2> possible_put_counts{};
    Operations puts;
    Operations drops;  ///< With the retirements.
    bool may_be_retired = false;
    bool is_retired = false;

    bool must_exist() const { return puts.is_latest(drops); }
  };

  /// A retirement deletes the only evidence of whether an attempt without a reply was applied. The
  /// loss of that reply needs an outage since `start_time`.
  bool may_have_retired_put(const Dataset& dataset, const Failure& failure, Instant start_time) {
    if (!dataset.may_be_retired || failure.kind != FailureKind::kNodeDownUnknown ||
        !failure.message.ends_with("was retired, perhaps after this put had been applied"))
      return false;
    std::set<NodeId> nodes;
    for (const auto& node : network_.get_nodes()) nodes.insert(node->get_id());
    return world_.outages.has_outage(nodes, start_time) ||
           std::ranges::any_of(nodes, [&](NodeId node) {
             return world_.outages.has_catalog_outage(node, start_time);
           });
  }

  /// `own` is the `puts` or the `drops` of `dataset`.
  CompletionCallback begin_write(ModelNode& node, const Dataset& dataset, Operations& own) {
    const bool is_put = &own == &dataset.puts;
    const Operations& opposite = is_put ? dataset.drops : dataset.puts;
    const auto finish = world_.begin_operation(node, "progress: a put or a drop never ended");
    ++own.started_count;
    const bool follows_all = opposite.decided_count == opposite.started_count;
    return [=, this, &node, &dataset, &own, start_time = network_.get_now(),
            opposite_count = opposite.started_count](const std::optional<Failure>& failure) {
      finish();
      if (!failure || failure->kind != FailureKind::kNodeDownUnknown) ++own.decided_count;
      if (!failure && follows_all)
        own.superseded_count = std::max(own.superseded_count.value_or(0), opposite_count);
      if (!failure || failure->kind == FailureKind::kInvalidName) return;
      ++world_.node_down_count;
      if (is_put && may_have_retired_put(dataset, *failure, start_time)) return;
      history_.check(faults_.may_lack_write_quorum(node.get_member().id, start_time),
                     "datasets: a put or a drop failed although its caller had a quorum");
    };
  }

  void record_value(Dataset& dataset, char value) {
    history_.check(dataset.value.value_or(value) == value, "datasets: a name had two values");
    dataset.value = value;
  }

  void put_dataset(ModelNode& node, Dataset& dataset) {
    const char value = static_cast<char>(dataset.is_contested && network_.draw_boolean(0.5));
    const Bytes text = value + dataset.name;
    const Payload payload = seal_payload(
        text, {{node.get_memory().create_blob(text, text + Bytes(dataset.padding_size, 'x'))}});
    ++dataset.possible_put_counts.at(value);
    node.get_tasks().datasets.put_dataset(
        dataset.name, compute_content_hash(text), payload, "owner", {},
        [=, this, &dataset, was_retired = dataset.is_retired,
         finish = begin_write(node, dataset, dataset.puts)](const std::optional<Failure>& failure) {
          finish(failure);
          history_.check(failure || !was_retired, "datasets: a retired name was put again");
          if (!failure) return record_value(dataset, value);
          if (failure->kind == FailureKind::kInvalidName && !dataset.may_be_retired)
            record_value(dataset, static_cast<char>(1 - value));
          if (failure->kind != FailureKind::kNodeDownUnknown)
            --dataset.possible_put_counts.at(value);
        });
  }

  void drop_dataset(ModelNode& node, Dataset& dataset) {
    node.get_tasks().datasets.drop_dataset(dataset.name, "owner",
                                           begin_write(node, dataset, dataset.drops));
  }

  void retire_dataset(ModelNode& node, Dataset& dataset) {
    const std::string prefix = dataset.name.substr(0, dataset.name.size() - 1);
    dataset.may_be_retired = true;
    node.get_tasks().storage.get_retirer().retire_prefix(
        prefix, "owner",
        [&dataset, finish = begin_write(node, dataset, dataset.drops)](
            const std::optional<Failure>& failure) {
          finish(failure);
          dataset.is_retired |= !failure;
        });
  }

  /// Returns whether `dataset` has had to exist ever since this call.
  static auto track_existence(const Dataset& dataset) {
    return [&dataset, existed = dataset.must_exist(), drop_count = dataset.drops.started_count] {
      return existed && dataset.drops.started_count == drop_count;
    };
  }

  void list_datasets(ModelNode& node, const Dataset& dataset) {
    const auto finish = world_.begin_operation(node, "progress: a listing of datasets never ended");
    node.get_tasks().datasets.list_datasets(
        "", [=, this, &node, &dataset, start_time = network_.get_now(),
             must_exist = track_existence(dataset)](const DatasetStore::ListResult& result) {
          finish();
          history_.check(result.index() == 0 ||
                             faults_.may_lack_write_quorum(node.get_member().id, start_time),
                         "datasets: a listing failed although its caller had a quorum");
          if (result.index() != 0 || !must_exist()) return;
          history_.check(
              std::ranges::count(*std::get<0>(result), dataset.name, &ListedDataset::name) == 1,
              "datasets: a confirmed name was not listed");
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
    const Instant start_time = network_.get_now();
    const auto finish = world_.begin_operation(node, "progress: a read of a dataset never ended");
    return [=, this, &dataset,
            must_exist = track_existence(dataset)](const DatasetStore::FetchResult& result) {
      finish();
      if (const auto* failure = std::get_if<Failure>(&result)) {
        history_.check(!must_exist() || failure->kind != FailureKind::kInvalidName,
                       "datasets: a confirmed name was reported as invalid");
        return history_.check(!must_exist() || faults_.may_lack_majority(reader, start_time),
                              "datasets: a confirmed dataset was unreadable");
      }
      const auto& [bytes, dependencies] = std::get<Payload>(result);
      check_payload(history_, bytes, dependencies);
      record_value(dataset, bytes[0]);
    };
  }

  bool is_in_catalog(const Dataset& dataset) {
    return world_.storage.quorum.get_state()
        .get_entry(get_dataset_key(dataset.name))
        .entries[0]
        .exists();
  }

  bool has_expected_holders(const Dataset& dataset) {
    std::set<std::string> available_machines;
    std::multiset<std::string> holder_machines;
    for (const auto& node : simulation_.get_nodes()) {
      const Member& member = node->get_member();
      if (!node->get_node().is_running() || member.is_client) continue;
      if (!member.is_draining && !member.is_ephemeral) available_machines.insert(member.machine);
      if (node->get_tasks().datasets.find_held_value(dataset.name) != nullptr)
        holder_machines.insert(member.machine);
    }
    if (!is_in_catalog(dataset)) return holder_machines.empty();
    if (available_machines.size() < 2) return !holder_machines.empty();
    return holder_machines.size() == 2 && *holder_machines.begin() != *holder_machines.rbegin();
  }

  bool wait_for_holders() {
    return simulation_.wait_until([this] {
      return std::ranges::all_of(
          datasets_, [this](const Dataset& dataset) { return has_expected_holders(dataset); });
    });
  }

  void check_final_read(ModelNode& reader, Dataset& dataset) {
    reader.get_tasks().datasets.fetch_dataset(
        dataset.name,
        [this, &dataset, finish_read = begin_read(reader, dataset)](const auto& result) {
          finish_read(result);
          ++final_read_count_;
          const bool is_readable = std::holds_alternative<Payload>(result);
          history_.check(is_readable || !dataset.must_exist(), "datasets: confirmed data was lost");
          history_.check(is_readable == is_in_catalog(dataset),
                         "datasets: a read disagrees with the catalog");
          history_.check(!is_readable || !dataset.drops.is_latest(dataset.puts),
                         "datasets: a dropped dataset is readable");
          history_.check(!dataset.value || dataset.possible_put_counts.at(*dataset.value) > 0,
                         "datasets: a put that was reported as not applied took effect");
        });
  }

  std::array<Dataset, 10> datasets_;
  size_t operation_count_ = 0;
  size_t final_read_count_ = 0;
};

}  // namespace

std::unique_ptr<Workload> make_dataset_workload(Simulation& simulation,
                                                const FaultInjector& faults) {
  return std::make_unique<DatasetWorkload>(simulation, faults);
}

}  // namespace alate
