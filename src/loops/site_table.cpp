#include "loops/site_table.h"

#include <boost/container/small_vector.hpp>
#include <boost/range/adaptor/reversed.hpp>
#include <chrono>
#include <list>

#include "loops/compiled_formula.h"
#include "loops/intrinsics/callbacks.h"
#include "loops/scalar_trial.h"
#include "loops/settings.h"
#include "loops/translation/natural_loops.h"
#include "vm/machine.h"

namespace alate::loops {
namespace {

using Clock = std::chrono::steady_clock;
using Sites = std::list<LoopSite>;
using StructureKey = std::vector<uint64_t>;

constexpr int kMaxSampledFrameCount = 16;

StructureKey make_structure_key(const CodeDefinition& definition) {
  StructureKey key = {definition.name.get_bits(), definition.register_count,
                      definition.instructions.size()};
  for (const Instruction instruction : definition.instructions)
    key.push_back(std::bit_cast<uint64_t>(instruction));
  for (const Value name : definition.global_names) key.push_back(name.get_bits());
  for (const Value constant : definition.constants)
    key.push_back(is_variable_literal(constant) ? 1 : constant.get_bits());
  return key;
}

class LoopSites final : public CodeAttachment {
 public:
  explicit LoopSites(const Code& code) : code_(code) {
    bool has_recursive_call = false;
    for (int index = static_cast<int>(code.get_definition().instructions.size()) - 1; index >= 0;
         --index) {
      has_recursive_call |= is_recursive_tail_call(code, index);
      if (code.instructions[index].get_opcode() == Opcode::kLoop ||
          (index == 0 && has_recursive_call)) {
        sites_->emplace_front(code, index);
      }
    }
    if (sites_->empty()) return;
    const std::lock_guard lock(get_table().mutex);
    auto& entries = get_table().entries;
    StructureKey key = make_structure_key(code.get_definition());
    const auto [begin, end] = entries.equal_range(key);
    // Retaining the other Code keeps its compiled loops alive until this one is traced.
    const auto other = std::find_if(
        begin, end, [](const auto& entry) { return entry.second->code_.try_retain(); });
    if (other != end) sites_ = other->second->sites_;
    entry_ = entries.emplace_hint(begin, std::move(key), this);
  }

  ~LoopSites() override {
    if (sites_->empty()) return;
    const std::lock_guard lock(get_table().mutex);
    get_table().entries.erase(entry_);
  }

  static Sites& ensure_sites(const Code& code) { return *ensure_attachment(code).sites_; }

  static LoopSites& ensure_attachment(const Code& code) {
    CodeAttachment* attachment = code.get_attachment(Code::AttachmentKind::kLoops);
    if (attachment == nullptr)
      attachment = &code.attach(Code::AttachmentKind::kLoops, std::make_unique<LoopSites>(code));
    return *static_cast<LoopSites*>(attachment);
  }

  void trace() const override {
    for (const LoopSite& site : *sites_) site.mark_variants();
    if (const CompiledFormula* compiled = formula.load()) compiled->mark();
  }

  std::atomic<const CompiledFormula*> formula = nullptr;

 private:
  using Entries = std::multimap<StructureKey, const LoopSites*>;
  /// Holds each Code that has loops, weakly.
  struct Table {
    std::mutex mutex;
    Entries entries;
  };

  static Table& get_table() {
    static auto* const table = new Table;  // Workers may run until the process exits.
    return *table;
  }

  const Code& code_;
  std::shared_ptr<Sites> sites_ = std::make_shared<Sites>();
  Entries::iterator entry_;
};

}  // namespace

LoopSite* find_site(const Code& code, int head) {
  if (!get_settings().is_enabled) return nullptr;
  Sites& sites = LoopSites::ensure_sites(code);
  const auto site = std::ranges::find(sites, head, &LoopSite::get_head);
  return site == sites.end() ? nullptr : &*site;
}

bool has_lost_trials(const Code& code, int head) {
  // The compiler thread creates no sites.
  if (code.get_attachment(Code::AttachmentKind::kLoops) == nullptr) return false;
  const LoopSite* site = find_site(code, head);
  return site != nullptr && site->has_lost_trials();
}

std::atomic<const CompiledFormula*>& get_formula_slot(const Code& code) {
  return LoopSites::ensure_attachment(code).formula;
}

void sample_loops(Machine& machine) {
  thread_local Clock::time_point last_sample_time;
  const Clock::time_point now = Clock::now();
  if (now < last_sample_time + kSampleInterval || !get_settings().is_enabled) return;
  // A longer interval probably includes other work, or none.
  const std::chrono::nanoseconds interval =
      std::min<Clock::duration>(now - std::exchange(last_sample_time, now), 4 * kSampleInterval);
  const Sample sample = {interval.count(), std::exchange(unsampled_saved_time, 0)};
  end_pause(machine.get_loop_countdown());
  forget_unserved_loops();
  struct {
    boost::container::small_vector<LoopSite*, kMaxSampledFrameCount> sites;  // Innermost first.
    int frame_count = 0;
  } stack;
  machine.get_stack().visit_frames([&stack](const Code& code, size_t index) {
    for (LoopSite& site : boost::adaptors::reverse(LoopSites::ensure_sites(code))) {
      if (!site.contains_instruction(index)) continue;
      stack.sites.push_back(&site);
      // Only native code enters batches, and an outer loop is hot long before its count says so.
      if (code.entry_count.load(std::memory_order_relaxed) != INT32_MAX)
        code.entry_count.store(INT32_MAX, std::memory_order_relaxed);
    }
    return ++stack.frame_count < kMaxSampledFrameCount;
  });
  bool is_waiting = false;
  const bool has_tape = machine.get_heap().registers.tape != nullptr;
  for (LoopSite* site : boost::adaptors::reverse(stack.sites))
    is_waiting |= site->select_site(has_tape).record_sample(sample, is_waiting);
}

std::vector<ScalarLoop> list_scalar_loops(const Code& code) {
  std::vector<ScalarLoop> loops;
  for (const LoopSite& site : LoopSites::ensure_sites(code)) {
    std::string reason = site.get_obstacle();
    if (!reason.empty()) loops.push_back({static_cast<size_t>(site.get_head()), std::move(reason)});
  }
  return loops;
}

}  // namespace alate::loops
