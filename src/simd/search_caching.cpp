#include "simd/search_caching.h"

#include <algorithm>
#include <optional>

#include "simd/frame.h"
#include "simd/pass_support.h"

namespace alate::simd {
namespace {

using enum Opcode;

/// A shorter search is about as fast as a cache lookup.
constexpr int kMinVaryingCount = 24;
/// It bounds the compilation time.
constexpr int kMaxSearchLength = 512;
constexpr uint64_t kMissFlag = 1;

/// Returns the address that CachedSearch::results would have if the batch began with iteration 0.
/// With kMissFlag, the caller must store the results, or else end the run.
uint64_t find_cache_entry(void* /*context*/, uint64_t search_id, uint64_t key_word, uint64_t) {
  constexpr size_t kProbeCount = 4;
  Frame& frame = get_thread_frame();
  const CachedSearch::Key key{frame.run_count, frame.invocation->begin, search_id, key_word};
  const size_t first = ((key_word ^ key_word >> 32) + (search_id << 16)) * 0x9E37'79B9'7F4A'7C15 >>
                       (64 - kCachedSearchBitCount);
  const auto get_address = [&](size_t index) {
    return reinterpret_cast<uint64_t>(frame.cached_searches[index].results) -
           sizeof(uint64_t) * key.begin;
  };
  size_t replaced_index = first;
  for (size_t probe = 0; probe < kProbeCount; ++probe) {
    const CachedSearch::Key& candidate = frame.search_keys[first ^ probe];
    if (candidate == key) return get_address(first ^ probe);
    if (candidate.run_count == key.run_count && candidate.begin == key.begin) continue;
    replaced_index = first ^ probe;
    break;
  }
  frame.search_keys[replaced_index] = key;
  return get_address(replaced_index) | kMissFlag;
}

/// Whether the result and any failure depend only on the inputs, and on memory that kLoad reads.
/// A math function is excluded because it may skip the lanes outside an enclosing kIf.
bool is_repeatable(Opcode opcode) {
  return (opcode < kExp && opcode != kIteration) || opcode == kDecodeFloat || opcode == kCheck ||
         opcode == kLoad || (opcode >= kIf && opcode <= kWhile);
}

/// Whether `opcode` may be in a loop whose searches are cached: it changes nothing that kLoad
/// reads.
bool preserves_memory(Opcode opcode) {
  return opcode <= kStorePrivate || opcode == kCallCached || opcode == kCallFormula ||
         opcode >= kIf;
}

int get_depth_change(Opcode opcode) {
  return int{opcode == kIf || opcode == kLoop} - int{opcode == kEndIf || opcode == kEndLoop};
}

/// The instructions from `begin` up to `end`, which consist of whole regions.
struct Search {
  ValueId begin = kNoValue;
  ValueId end = kNoValue;
  ValueId key = kNoValue;
  std::vector<ValueId> results;  ///< The values that other instructions use. All are varying.
};

class SearchFinder {
 public:
  explicit SearchFinder(const Program& program)
      : instructions_(program.instructions),
        is_varying_(find_varying_values(program)),
        is_live_(find_live_instructions(program)),
        uses_(find_use_ranges(program, is_live_)) {}

  std::vector<Search> find_searches() && {
    int loop_depth = 0;
    ValueId loop = kNoValue;
    bool is_eligible = false;
    for (ValueId id = 0; id < std::ssize(instructions_); ++id) {
      const Opcode opcode = instructions_[id].opcode;
      if (opcode == kLoop && loop_depth++ == 0) {
        loop = id;
        is_eligible = true;
      }
      is_eligible &= preserves_memory(opcode);
      if (opcode != kEndLoop || --loop_depth > 0 || !is_eligible) continue;
      for (ValueId begin = loop + 1; begin < id;) begin = try_search(loop, begin);
    }
    return std::move(searches_);
  }

 private:
  bool is_constant(ValueId id) const { return instructions_[id].opcode <= kArgument; }

  /// A key that only counts the passes of `loop` would never repeat.
  bool is_loaded_in_loop(ValueId id, ValueId loop, int max_depth = 4) const {
    if (id < loop) return false;
    const Instruction& instruction = instructions_[id];
    if (!is_arithmetic(instruction.opcode))
      return instruction.opcode == kLoad || instruction.opcode == kDecodeFloat;
    return max_depth > 0 && std::ranges::any_of(instruction.operands, [&](ValueId operand) {
             return is_loaded_in_loop(operand, loop, max_depth - 1);
           });
  }

  /// Whether the instruction `id` can belong to `search`, whose key it may set.
  bool try_include(Search& search, ValueId id, ValueId loop, int depth) const {
    const Instruction& instruction = instructions_[id];
    const Opcode opcode = instruction.opcode;
    if (!is_live_[id] || is_constant(id)) return true;
    if (!is_repeatable(opcode)) return false;
    if (depth == 0 && opcode != kLoop && opcode != kIf && (!is_varying_[id] || opcode >= kBody))
      return false;
    for (const ValueId input : instruction.get_inputs()) {
      if (input < loop || input >= search.begin || input == search.key || is_constant(input))
        continue;
      if (search.key != kNoValue || is_varying_[input] || !is_loaded_in_loop(input, loop))
        return false;
      search.key = input;
    }
    return true;
  }

  /// Returns nothing if a CachedSearch cannot hold them.
  std::optional<std::vector<ValueId>> list_results(ValueId begin, ValueId end) const {
    std::vector<ValueId> results;
    for (ValueId id = begin; id < end; ++id) {
      if (is_constant(id) || (uses_[id].first >= begin && uses_[id].last < end)) continue;
      if (!is_varying_[id] || results.size() == CachedSearch::kMaxResultCount) return std::nullopt;
      results.push_back(id);
    }
    return results;
  }

  /// Records the longest search that starts at `begin`, if any. Returns the next start to try.
  ValueId try_search(ValueId loop, ValueId begin) {
    Search search{begin};
    std::vector<ValueId> ends;
    ValueId next_begin = begin + 1;
    int depth = 0;
    int varying_count = 0;
    bool has_branch = false;
    for (ValueId id = begin; id < begin + kMaxSearchLength && try_include(search, id, loop, depth);
         ++id) {
      const int depth_change = get_depth_change(instructions_[id].opcode);
      varying_count += int{is_live_[id] && is_varying_[id]};
      has_branch |= depth_change != 0 && is_varying_[id];
      depth += depth_change;
      if (depth > 0) continue;
      next_begin = id + 1;
      if (has_branch && varying_count >= kMinVaryingCount && search.key != kNoValue)
        ends.push_back(id + 1);
    }
    for (; !ends.empty(); ends.pop_back()) {
      std::optional<std::vector<ValueId>> results = list_results(begin, ends.back());
      if (!results) continue;
      searches_.push_back({begin, ends.back(), search.key, std::move(*results)});
      return ends.back();
    }
    return next_begin;
  }

  const std::vector<Instruction>& instructions_;
  const std::vector<bool> is_varying_;
  const std::vector<bool> is_live_;
  const std::vector<UseRange> uses_;
  std::vector<Search> searches_;
};

/// Appends the instructions that surround `search` to `program`, and their ids and its own to
/// `order`. The key must not be a result of another search, which holds because it is uniform.
void wrap_search(Program& program, const Search& search, std::vector<ValueId>& order) {
  const auto append = [&](const Instruction& instruction) {
    return order.emplace_back(program.append(instruction));
  };
  const auto append_constant = [&](uint64_t bits) {
    return append({.opcode = kConstant, .immediate = static_cast<int64_t>(bits)});
  };
  const auto get_offset = [](size_t index) {
    return static_cast<int64_t>(index * sizeof(CachedSearch::results[0]));
  };
  const ValueId search_id = append_constant(search.begin);
  const ValueId entry = append({kCall,
                                {search_id, search.key, kNoValue},
                                kNoValue,
                                reinterpret_cast<int64_t>(Callback{find_cache_entry})});
  const ValueId address = append({kAnd, {entry, append_constant(~kMissFlag), kNoValue}});
  append({kIf, {append({kLessUnsigned, {address, entry, kNoValue}}), kNoValue, kNoValue}});
  for (ValueId id = search.begin; id < search.end; ++id) order.push_back(id);
  for (size_t index = 0; index < search.results.size(); ++index)
    append({kStoreConsecutive,
            {address, search.results[index], kNoValue},
            kNoValue,
            get_offset(index)});
  append({kEndIf});
  for (size_t index = 0; index < search.results.size(); ++index) {
    const ValueId loaded =
        append({kLoadConsecutive, {address, kNoValue, kNoValue}, kNoValue, get_offset(index)});
    for (ValueId id = 0; id < search_id; ++id) {
      if (id >= search.begin && id < search.end) continue;
      Instruction& user = program.instructions[id];
      std::ranges::replace(user.operands, search.results[index], loaded);
      if (user.mask == search.results[index]) user.mask = loaded;
    }
  }
}

}  // namespace

Program cache_searches(Program program) {
  if (std::ranges::count(program.instructions, kLoop, &Instruction::opcode) == 0) return program;
  const std::vector<Search> searches = SearchFinder(program).find_searches();
  if (searches.empty()) return program;
  const auto instruction_count = static_cast<ValueId>(program.instructions.size());
  std::vector<ValueId> order;
  ValueId id = 0;
  for (const Search& search : searches) {
    while (id < search.begin) order.push_back(id++);
    wrap_search(program, search, order);
    id = search.end;
  }
  while (id < instruction_count) order.push_back(id++);
  return reorder_instructions(program, order);
}

}  // namespace alate::simd
