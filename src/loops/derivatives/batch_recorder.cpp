#include "loops/derivatives/batch_recorder.h"

#include <algorithm>
#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstring>
#include <numeric>

#include "base/check.h"
#include "heap/heap.h"
#include "loops/derivatives/lane_activity.h"
#include "loops/derivatives/pass_log.h"
#include "loops/derivatives/row_sweep.h"

namespace alate::loops {
namespace {

using Kind = RowOperation::Kind;

/// An immediate sweep is repeated for each result. A postponed one costs about as much as four,
/// because its records pass through main memory.
constexpr size_t kMaxBodyResultCount = 6;
constexpr size_t kMaxBatchResultCount = 3;

/// Calls `add_term(node, adjoint)` for each node that a sweep reaches, unless `adjoint` is zero:
/// a lane that has skipped a load has any word in place of its node.
template <typename Function>
class ScalarSink final : public NodeSink {
 public:
  ScalarSink(const BatchLog& log, Function add_term) : log_(log), add_term_(add_term) {}

  void add_to_node(TapeNode node, double* adjoints, BatchLog::Lanes partials) override {
    const std::span<const double> products = multiply_rows(adjoints, partials);
    std::array<double, kRowGranule> sums{};
    for (size_t lane = 0; lane < products.size(); lane += kRowGranule) {
#pragma GCC unroll 8
      for (size_t offset = 0; offset < kRowGranule; ++offset)
        sums[offset] += products[lane + offset];
    }
    if (const double sum = std::reduce(sums.begin(), sums.end()); sum != 0) add_term_(node, sum);
  }

  void add_to_nodes(const uint64_t* nodes, double* adjoints, BatchLog::Lanes partials) override {
    const std::span<const double> products = multiply_rows(adjoints, partials);
    for (size_t lane = 0; lane < log_.count; ++lane) {
      if (products[lane] != 0) add_term_(nodes[lane], products[lane]);
    }
  }

 private:
  std::span<const double> multiply_rows(double* adjoints, BatchLog::Lanes partials) {
    const size_t length = log_.get_padded_count();
    std::fill_n(products_.begin(), length, 0.0);
    get_row_kernels().add_products(products_.data(), adjoints, partials.words, partials.stride,
                                   /*clears=*/false, length);
    return {products_.data(), length};
  }

  const BatchLog& log_;
  Function add_term_;
  alignas(64) std::array<double, workspace::kColumnCapacity> products_;
};

/// Builds a body without inner loops, from the derivatives of each result in each lane.
class JacobianSink final : public NodeSink {
 public:
  /// `rows` starts with those of the batch's record.
  JacobianSink(const BatchLog& log, workspace::Words& rows, std::vector<RowOperation>& operations)
      : log_(log), rows_(rows), operations_(operations) {}

  void begin_result(uint32_t target) {
    target_ = target;
    get_node_rows().clear();
  }

  void add_to_node(TapeNode node, double* adjoints, BatchLog::Lanes partials) override {
    const auto [entry, is_new] = get_node_rows().try_emplace(node);
    if (is_new) entry->second = add_term({RowOperand::Kind::kConstant, node});
    add_products(entry->second, adjoints, partials);
  }

  void add_to_nodes(const uint64_t* nodes, double* adjoints, BatchLog::Lanes partials) override {
    const size_t node_row = add_row();
    std::copy_n(nodes, log_.count, &rows_[node_row * log_.width]);
    add_products(add_term({RowOperand::Kind::kRow, node_row}), adjoints, partials);
  }

 private:
  static boost::unordered_flat_map<TapeNode, size_t>& get_node_rows() {
    thread_local boost::unordered_flat_map<TapeNode, size_t> rows;
    return rows;
  }

  size_t add_row() {
    rows_.resize(rows_.size() + log_.width);
    return rows_.size() / log_.width - 1;
  }

  /// Returns the row of its partials.
  size_t add_term(RowOperand node) {
    const size_t row = add_row();
    operations_.push_back({Kind::kAddNode, false, target_, 0, {RowOperand::Kind::kRow, row}, node});
    return row;
  }

  void add_products(size_t row, double* adjoints, BatchLog::Lanes partials) {
    kernels_.add_products(reinterpret_cast<double*>(&rows_[row * log_.width]), adjoints,
                          partials.words, partials.stride, /*clears=*/false,
                          log_.get_padded_count());
  }

  const BatchLog& log_;
  const RowKernels& kernels_ = get_row_kernels();
  workspace::Words& rows_;
  std::vector<RowOperation>& operations_;
  uint32_t target_ = 0;
};

/// Its log and its slots are in the storage of the tape.
class BatchStep final : public TapeStep {
 public:
  BatchStep(std::shared_ptr<const DerivativePlan> plan, const BatchLog& log, TapeNode first_result,
            std::span<const uint32_t> slots)
      : plan_(std::move(plan)), log_(log), first_result_(first_result), slots_(slots) {}

  void propagate_adjoints(Adjoints& adjoints) const override {
    ScalarSink sink(log_, [&](TapeNode node, double term) { adjoints[node] += term; });
    RowSweep sweep(log_, sink);
    bool has_adjoint = false;
    for (TapeNode node = first_result_; const uint32_t slot : slots_) {
      has_adjoint |= adjoints[node] != 0;
      sweep.get_adjoint(slot) += adjoints[node++];
    }
    if (!has_adjoint) return;
    sweep.sweep_tail();
    sweep.sweep_body();
  }

  size_t get_memory_size() const override { return sizeof(BatchStep); }

 private:
  const std::shared_ptr<const DerivativePlan> plan_;
  const BatchLog log_;
  const TapeNode first_result_;
  const std::span<const uint32_t> slots_;  ///< Of the results, whose nodes are consecutive.
};

template <typename Element>
std::span<Element> copy_to_tape(Tape& tape, std::span<const Element> elements) {
  auto* const copy = static_cast<Element*>(tape.allocate_storage(elements.size_bytes()));
  std::copy_n(elements.data(), elements.size(), copy);
  return {copy, elements.size()};
}

/// Puts one batch on the tape. It serves the commit, which asks it for the nodes of the results.
///
/// The passes of inner loops are swept at once, while they are in the cache, if an iteration has
/// few results. That leaves one row for each result and input. If the whole batch has few results,
/// as a sum has, it is swept at once too, and leaves only edges. What remains becomes a TapeStep.
class BatchRecorder final : public DerivativeSource {
 public:
  BatchRecorder(const std::shared_ptr<const DerivativePlan>& plan, Tape& tape,
                const BatchMemory& memory, size_t private_word_count, size_t iteration_count);

  TapeNode add_result_node(NodeId id, int64_t iteration) override;
  TapeNode add_private_node(size_t word_index, int64_t iteration) override;

  /// Follows the commit.
  void finish_batch();

 private:
  struct Buffers;

  void read_batch_record(const uint64_t* words);
  void record_invariants();
  void list_segments();
  void eliminate_inner_loops();
  TapeNode add_result(size_t register_index, size_t lane);

  const std::shared_ptr<const DerivativePlan>& plan_;
  Tape& tape_;
  Buffers& buffers_;
  BatchLog log_;
  size_t row_word_count_ = 0;  ///< The sizes of BatchLog::rows and BatchLog::words.
  size_t word_count_ = 0;
  std::optional<LaneActivity> activity_;
  TapeNode first_result_ = kPlainNode;
};

struct BatchRecorder::Buffers {
  static Buffers& get_instance() {
    thread_local Buffers buffers;
    return buffers;
  }

  std::vector<BatchLog::Segment> segments;
  std::vector<uint32_t> slots;
  // After eliminate_inner_loops.
  workspace::Words rows;
  std::vector<RowOperation> operations;
};

BatchRecorder::BatchRecorder(const std::shared_ptr<const DerivativePlan>& plan, Tape& tape,
                             const BatchMemory& memory, size_t private_word_count,
                             size_t iteration_count)
    : plan_(plan),
      tape_(tape),
      buffers_(Buffers::get_instance()),
      log_{plan.get(), iteration_count} {
  ALATE_CHECK(iteration_count <= workspace::kColumnCapacity);
  const bool has_inner_loops = plan->blocks.size() > 1;
  log_.width = has_inner_loops ? memory.lane_count : log_.get_padded_count();
  if (plan->has_private_derivatives) log_.private_word_count = private_word_count;
  buffers_.slots.clear();
  buffers_.operations.clear();
  read_batch_record(memory.words);
  record_invariants();
  list_segments();
  if (has_inner_loops && !plan->commits_private_derivatives &&
      plan->body_results.size() <= kMaxBodyResultCount)
    eliminate_inner_loops();
  activity_.emplace(log_);
  first_result_ = tape.add_nodes(0);
}

void BatchRecorder::read_batch_record(const uint64_t* words) {
  PassLog& passes = PassLog::get_instance();
  const PassLog::Record record = passes.add_last_record(plan_->row_locations.size(), log_.width);
  for (const Location& location : plan_->word_locations)
    passes.words.push_back(location.read_word(words, 0));
  uint64_t* row = passes.get_rows() + record.first_row * log_.width;
  for (const Location& location : plan_->row_locations) {
    if (location.stride == 1 && location.step_offset == workspace::kZero) {
      std::copy_n(words + location.offset, log_.count, row);
    } else {
      for (size_t lane = 0; lane < log_.count; ++lane)
        row[lane] = location.read_word(words, static_cast<int64_t>(lane));
    }
    std::fill(row + log_.count, row + log_.width, 0);
    row += log_.width;
  }
  log_.rows = passes.get_rows() + passes.get_first_row() * log_.width;
  log_.words = passes.words.data();
  log_.batch_record = {(record.first_row - passes.get_first_row()) * log_.width, record.first_word};
  row_word_count_ = row - log_.rows;
  word_count_ = passes.words.size();
}

void BatchRecorder::record_invariants() {
  uint64_t* const words = PassLog::get_instance().words.data() + log_.batch_record.words;
  for (const auto& [word_index, terms] : plan_->invariants) {
    TapeNode& node = words[word_index] = kPlainNode;
    for (const auto& term : terms) {
      const double partial = log_.resolve_operand(term.partial, log_.batch_record).get_float(0);
      if (words[term.source] == kPlainNode || partial == 0) continue;
      if (node == kPlainNode) node = tape_.add_nodes();
      tape_.add_edge(node, words[term.source], partial);
    }
  }
}

void BatchRecorder::list_segments() {
  const PassLog& passes = PassLog::get_instance();
  std::vector<BatchLog::Segment>& segments = buffers_.segments;
  segments.clear();
  size_t unvisited_count = passes.records.size();
  // The record of a pass follows those of its inner loops.
  const auto add_pass = [&](const auto& self, uint32_t block, BatchLog::Offsets record) -> void {
    std::span<const RowOperation> operations = plan_->blocks[block];
    for (size_t index = operations.size(); index-- > 0;) {
      if (operations[index].kind != Kind::kLoop) continue;
      segments.push_back({operations.subspan(index + 1), record});
      const uint32_t inner_block = operations[index].source;
      operations = operations.first(index);
      while (unvisited_count > 0 && passes.records[unvisited_count - 1].block == inner_block) {
        const PassLog::Record& pass = passes.records[--unvisited_count];
        self(self, inner_block,
             {(pass.first_row - passes.get_first_row()) * log_.width, pass.first_word});
      }
    }
    segments.push_back({operations, record});
  };
  add_pass(add_pass, 0, log_.batch_record);
  log_.body = segments;
}

void BatchRecorder::eliminate_inner_loops() {
  buffers_.rows.assign(log_.rows + log_.batch_record.rows, log_.rows + row_word_count_);
  JacobianSink sink(log_, buffers_.rows, buffers_.operations);
  for (const uint32_t result : plan_->body_results) {
    sink.begin_result(result);
    RowSweep sweep(log_, sink);
    std::fill_n(&sweep.get_adjoint(result * log_.width), log_.count, 1.0);
    sweep.sweep_body();
  }
  buffers_.segments.assign(1, {buffers_.operations});
  log_.body = buffers_.segments;
  log_.rows = buffers_.rows.data();
  log_.words += log_.batch_record.words;
  row_word_count_ = buffers_.rows.size();
  word_count_ -= log_.batch_record.words;
  log_.batch_record = {};
  log_.private_word_count = 0;
}

TapeNode BatchRecorder::add_result(size_t register_index, size_t lane) {
  if (!activity_->is_active(register_index, lane)) return kPlainNode;
  buffers_.slots.push_back(register_index * log_.width + lane);
  return tape_.add_nodes();
}

TapeNode BatchRecorder::add_result_node(NodeId id, int64_t iteration) {
  return add_result(plan_->output_registers[id], iteration);
}

TapeNode BatchRecorder::add_private_node(size_t word_index, int64_t iteration) {
  return plan_->commits_private_derivatives
             ? add_result(plan_->register_count + word_index, iteration)
             : kPlainNode;
}

void BatchRecorder::finish_batch() {
  const std::span<const uint32_t> slots = buffers_.slots;
  if (slots.size() <= kMaxBatchResultCount) {
    for (TapeNode result = first_result_; const uint32_t slot : slots) {
      ScalarSink sink(
          log_, [&](TapeNode node, double partial) { tape_.add_edge(result, node, partial); });
      RowSweep sweep(log_, sink);
      sweep.get_adjoint(slot) = 1;
      sweep.sweep_tail();
      sweep.sweep_body();
      ++result;
    }
    return;
  }
  BatchLog log = log_;
  log.rows = copy_to_tape(tape_, std::span(log_.rows, row_word_count_)).data();
  log.words = copy_to_tape(tape_, std::span(log_.words, word_count_)).data();
  const std::span<BatchLog::Segment> segments = copy_to_tape(tape_, log_.body);
  if (!buffers_.operations.empty())
    segments[0].operations = copy_to_tape<RowOperation>(tape_, buffers_.operations);
  log.body = segments;
  tape_.add_step(
      std::make_unique<BatchStep>(plan_, log, first_result_, copy_to_tape(tape_, slots)));
}

}  // namespace

void commit_differentiated_batch(const LoweredLoop& loop, BatchMemory memory,
                                 int64_t iteration_count, Heap& heap, Value* frame) {
  BatchRecorder recorder(loop.derivatives, *heap.registers.tape, memory,
                         loop.private_word_count.value_or(Location{}).read_word(memory.words, 0),
                         iteration_count);
  memory.derivatives = &recorder;
  commit_batch(loop.commit, memory, iteration_count, heap, frame);
  recorder.finish_batch();
}

}  // namespace alate::loops
