#include "data/printer.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <optional>
#include <vector>

#include "data/atom_printer.h"
#include "heap/condition.h"
#include "value/call_limits.h"
#include "value/record_type.h"

namespace alate {
namespace {

/// `printed_size` bytes of the same value precede this atom.
void print_atom_within_limit(std::string& output, Value atom, PrintOptions options,
                             size_t printed_size) {
  options.max_size =
      std::min(options.max_size - std::min(options.max_size, printed_size), kMaxPrintedSize);
  const size_t start = output.size();
  print_atom(output, atom, options);
  check_printed_size(printed_size + output.size() - start);
}

bool is_container(Value value) {
  if (!value.is_object()) return value.is_pair();
  const Header header = get_header(value);
  switch (header.get_type()) {
    case ObjectType::kVector:
    case ObjectType::kBox:
    case ObjectType::kMultipleValues:
      return true;
    case ObjectType::kRecord:
      return header.get_length() > 0 && RecordType::matches(load_slot(value, 0));
    case ObjectType::kCondition:
      return header.get_length() > ConditionRef::kIrritants;
    default:
      return false;
  }
}

std::string_view remove_angle_brackets(std::string_view name) {
  const bool has_brackets = name.size() > 2 && name.starts_with('<') && name.ends_with('>');
  return has_brackets ? name.substr(1, name.size() - 2) : name;
}

/// A label must precede the first occurrence of an object, which is known to need one only later.
/// So a cyclic value is printed again, while an acyclic one takes a single pass with no hashing.
class Printer {
 public:
  Printer(std::string& output, const PrintOptions& options)
      : output_(output), start_(output.size()), options_(options) {}

  void print_graph(Value root) {
    if (!options_.labels_shared) {
      run_pass(Pass::kDetectCycle, root);
      if (!has_cycle_) return;
    }
    run_pass(Pass::kFindLabels, root);
    if (!labels_.empty()) run_pass(Pass::kWriteLabels, root);
  }

 private:
  enum class Pass : uint8_t { kDetectCycle, kFindLabels, kWriteLabels };

  /// An open container. Its elements are `slots`, and then those of the list `tail`.
  struct Frame {
    std::string_view closer;
    std::span<const Value> slots;
    Value tail = kNull;
    std::span<const std::string> field_names;
    size_t printed_count = 0;
    size_t path_length = 0;  // Before the container was entered.
  };

  void run_pass(Pass pass, Value root) {
    pass_ = pass;
    has_cycle_ = false;
    output_.resize(start_);
    frames_.clear();
    path_.clear();
    print_element(root);
    while (!frames_.empty() && !has_cycle_) advance_frame();
  }

  size_t get_size() const { return output_.size() - start_; }

  void print_element(Value value) {
    if (!is_container(value)) return print_atom_within_limit(output_, value, options_, get_size());
    check_printed_size(get_size());
    if (frames_.size() >= options_.max_depth) {
      output_ += "...";
    } else if (!needs_label(value) || print_label(value)) {
      frames_.push_back(open_container(value));
      frames_.back().path_length = path_.size();
      enter_object(value);
    }
  }

  /// Returns true if this defines the label, and false if it refers to it.
  bool print_label(Value value) {
    std::optional<size_t>& number = labels_[value];
    const bool is_definition = pass_ == Pass::kWriteLabels && !number;
    if (is_definition) number = label_count_++;
    output_.append("#")
        .append(std::to_string(number.value_or(0)))
        .append(is_definition ? "=" : "#");
    return is_definition;
  }

  bool needs_label(Value value) const {
    if (pass_ == Pass::kDetectCycle) return false;
    return labels_.contains(value) || (pass_ == Pass::kFindLabels && visited_.contains(value));
  }

  void enter_object(Value object) {
    // On a cycle the path becomes periodic, so it eventually repeats the object at the last
    // power-of-two position.
    if (pass_ == Pass::kDetectCycle && !path_.empty()) {
      has_cycle_ |= path_[std::bit_floor(path_.size()) - 1] == object;
    }
    if (pass_ == Pass::kFindLabels) visited_.insert(object);
    path_.push_back(object);
    check_temporary_size(frames_.size() * sizeof(Frame), "the nesting of the printed value");
  }

  Frame open_container(Value value) {
    if (value.is_pair()) {
      output_ += '(';
      return {.closer = ")", .slots = {value.get_address(), 1}, .tail = get_cdr(value)};
    }
    const std::span<const Value> slots(value.get_address() + 1, get_header(value).get_length());
    switch (get_header(value).get_type()) {
      case ObjectType::kVector:
        output_ += "#(";
        return {.closer = ")", .slots = slots};
      case ObjectType::kBox:
        output_ += "#<box ";
        return {.closer = ">", .slots = slots};
      case ObjectType::kRecord: {
        const RecordType& type = RecordType::from_value(slots[0]);
        output_.append("#<").append(remove_angle_brackets(type.get_name()));
        if (slots.size() > 1) output_ += ' ';
        return {.closer = ">", .slots = slots.subspan(1), .field_names = type.get_field_names()};
      }
      case ObjectType::kCondition:
        output_ += "#<error ";
        return {.closer = ">",
                .slots = slots.subspan(ConditionRef::kMessage, 1),
                .tail = slots[ConditionRef::kIrritants]};
      default:
        return {.slots = slots};
    }
  }

  void close_frame() {
    const Frame& frame = frames_.back();
    output_ += frame.closer;
    if (pass_ == Pass::kFindLabels && !options_.labels_shared) {
      for (const Value object : std::span(path_).subspan(frame.path_length)) visited_.erase(object);
    }
    path_.resize(frame.path_length);
    frames_.pop_back();
  }

  void advance_frame() {
    Frame& frame = frames_.back();
    const size_t index = frame.printed_count++;
    if (index >= frame.slots.size() && frame.tail.is_null()) return close_frame();
    if (index > 0) output_ += ' ';
    if (index >= options_.max_length || get_size() >= options_.max_size) {
      output_ += "...";
      return close_frame();
    }
    if (index < frame.field_names.size()) output_.append(frame.field_names[index]).append(": ");
    if (index < frame.slots.size()) return print_element(frame.slots[index]);
    const Value tail = std::exchange(frame.tail, kNull);
    if (!tail.is_pair() || needs_label(tail)) {
      output_ += ". ";
      return print_element(tail);
    }
    frame.tail = get_cdr(tail);
    enter_object(tail);
    print_element(get_car(tail));
  }

  std::string& output_;
  size_t start_;
  const PrintOptions& options_;
  Pass pass_ = Pass::kDetectCycle;
  bool has_cycle_ = false;
  std::vector<Frame> frames_;
  std::vector<Value> path_;  // The containers and list pairs from the root to the current element.
  boost::unordered_flat_set<Value> visited_;
  boost::unordered_flat_map<Value, std::optional<size_t>> labels_;
  size_t label_count_ = 0;
};

}  // namespace

void check_printed_size(size_t size) {
  check_cancellation();
  check_temporary_size(size, "the printed text");
  if (size <= kMaxPrintedSize) return;
  throw SchemeError(ErrorKind::kLimit,
                    "the printed text exceeds " + std::to_string(kMaxPrintedSize) + " bytes");
}

void print_value(std::string& output, Value value, const PrintOptions& options) {
  if (!is_container(value)) return print_atom_within_limit(output, value, options, 0);
  Printer(output, options).print_graph(value);
}

std::string format_value(Value value, const PrintOptions& options) {
  std::string output;
  print_value(output, value, options);
  return output;
}

}  // namespace alate
