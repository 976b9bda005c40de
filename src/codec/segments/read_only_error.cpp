#include "codec/segments/read_only_error.h"

#include <fmt/format.h>

#include <boost/unordered/unordered_flat_set.hpp>
#include <optional>

#include "codec/variable_names.h"
#include "value/error.h"
#include "value/symbol.h"

namespace alate {
namespace {

/// Names a variable through which the first object of `segment` reaches `target`, or returns "".
std::string describe_capturing_variable(const SegmentInstance& segment, Value target) {
  std::optional<Value> target_name;
  visit_with_variable_names(segment.get_first_object(), [&](Value pointer, Value name) {
    if (pointer == target) target_name = name;
    return !target_name && segment.get_offset(pointer) < segment.get_size();
  });
  if (target_name.value_or(kFalse).is_false()) return "";
  return fmt::format("the variable {}", get_symbol_name(*target_name));
}

std::string format_message(const SegmentInstance& segment, Value object) {
  std::string subject(segment.get_subject());
  const auto get_subject_or = [&](const char* fallback) {
    return subject.empty() ? fallback : subject;
  };
  switch (segment.get_kind()) {
    case SegmentKind::kLiteral:
      return "a literal constant is read-only; build the value with a constructor such as list, "
             "vector or string-copy, or copy it with thaw";
    case SegmentKind::kTaskCapture:
    case SegmentKind::kCapturedReceipt:
      if (subject.empty()) subject = describe_capturing_variable(segment, object);
      return fmt::format(
          "{} is captured by a task or a remote box-update!, so its value is read-only; return the "
          "value from the task, "
          "give each task its own (make-rng seed index), or make a private copy with thaw",
          get_subject_or("this object"));
    case SegmentKind::kDataset:
      return fmt::format("{} is read-only; make a private copy with thaw",
                         get_subject_or("a dataset"));
    case SegmentKind::kCellContent:
      return fmt::format(
          "the content of {} is read-only because the cell is shared with other processes; modify "
          "a copy from thaw and store it with set!, set-box! or box-update!",
          get_subject_or("a box or variable"));
    default:
      return "a frozen value is read-only; make a mutable copy with thaw";
  }
}

}  // namespace

void throw_read_only_error(const SegmentInstance& segment, Value object) {
  throw SchemeError(ErrorKind::kReadOnly, format_message(segment, object));
}

void name_content_parts(const SegmentInstance& content) {
  scan_slots(content.get_words(), [&](Value slot) {
    if (content.get_offset(slot) < content.get_size()) return;
    const SegmentInstance* part = SegmentInstance::find_containing(slot);
    if (part != nullptr && part->get_kind() == SegmentKind::kCellContent &&
        part->get_subject().empty()) {
      part->set_subject(content.get_subject());
    }
  });
}

void name_captured_segments(const SegmentInstance& capture) {
  if (!capture.get_first_object().is_closure()) return;
  const std::span<const Value> words = capture.get_words();
  boost::unordered_flat_set<const SegmentInstance*> named_segments;
  scan_slots(words, [&](Value slot) {
    if (capture.get_offset(slot) < capture.get_size()) return;
    const SegmentInstance* segment = SegmentInstance::find_containing(slot);
    if (segment != nullptr && is_captured(segment->get_kind()) && segment->get_subject().empty() &&
        !segment->get_first_object().is_closure() && named_segments.insert(segment).second) {
      segment->set_subject(describe_capturing_variable(capture, slot));
    }
  });
}

}  // namespace alate
