#include "data/error_report.h"

#include <fmt/format.h>

#include "data/lists.h"
#include "data/printer.h"
#include "heap/condition.h"
#include "value/symbol.h"

namespace alate {
namespace {

constexpr size_t kMaxIrritantCount = 32;

std::string format_text(Value value) {
  return format_value(value, {.is_display = true, .max_size = 4096});
}

}  // namespace

std::vector<BacktraceFrame> list_backtrace_frames(Value backtrace) {
  std::vector<BacktraceFrame> frames;
  if (!VectorRef::matches(backtrace)) return frames;
  for (auto slots = VectorRef(backtrace).get_slots(); slots.size() >= 3; slots = slots.subspan(3)) {
    frames.push_back({slots[0].is_false() ? "" : format_text(slots[0]), format_text(slots[1]),
                      slots[2].get_fixnum()});
  }
  return frames;
}

Value make_backtrace_list(Heap& heap, Value backtrace) {
  ListBuilder list(heap);
  for (const BacktraceFrame& frame : list_backtrace_frames(backtrace)) {
    const Value procedure = frame.procedure.empty() ? kFalse : intern_symbol(frame.procedure);
    list.append_element(
        heap.make_list({procedure, heap.make_string(frame.file), Value::from_fixnum(frame.line)}));
  }
  return list.finish_list();
}

std::string format_backtrace(const std::vector<BacktraceFrame>& frames) {
  std::string text;
  for (auto frame = frames.begin(); frame != frames.end();) {
    const auto next =
        std::find_if(frame, frames.end(), [&](auto& other) { return other != *frame; });
    text += fmt::format("  at {}:{}", frame->file, frame->line);
    if (!frame->procedure.empty()) text += " in " + frame->procedure;
    if (next - frame > 1) text += fmt::format(" ({} times)", next - frame);
    text += '\n';
    frame = next;
  }
  return text;
}

std::string format_raised_object(Value raised) {
  if (!ConditionRef::matches(raised)) return format_value(raised, kBriefPrintOptions);
  std::string text = format_text(load_slot(raised, ConditionRef::kMessage));
  Value irritants = load_slot(raised, ConditionRef::kIrritants);
  for (size_t count = 0; irritants.is_pair(); irritants = get_cdr(irritants)) {
    if (++count > kMaxIrritantCount) return text + " ...";
    text += " " + format_value(get_car(irritants), kBriefPrintOptions);
  }
  return text;
}

}  // namespace alate
