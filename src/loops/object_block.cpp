#include "loops/object_block.h"

#include <algorithm>

#include "vm/instruction_semantics.h"

namespace alate::loops {
namespace {

size_t count_words(const CommitPlan::Object& object) {
  return object.type == kPairType ? 2 : Header(object.type, object.fields.size()).get_word_count();
}

}  // namespace

bool ObjectBlock::supports_plan(const CommitPlan& plan) {
  const auto has_fixed_size = [](const CommitPlan::Object& object) {
    return object.layout == VirtualObject::Layout::kSlots &&
           (object.type == kPairType || Header(object.type, 0).has_slots()) &&
           std::ranges::count(object.fields, Representation::kNumber,
                              &CommitPlan::Recipe::representation) == 0;
  };
  const auto receives_object = [](const CommitPlan::Variable& variable) {
    return variable.next.representation == Representation::kVirtual;
  };
  return !plan.objects.empty() && std::ranges::all_of(plan.objects, has_fixed_size) &&
         std::ranges::all_of(std::span(plan.variables).first(plan.opaque_count), receives_object);
}

void ObjectBlock::fill_column(Value* first_slot, auto make_value) const {
  const size_t stride = stride_;
  for (int64_t iteration = 0, end = iteration_count_; iteration < end; ++iteration) {
    first_slot[iteration * stride] = make_value(iteration);
  }
}

void ObjectBlock::fill_field(Value* first_slot, const CommitPlan::Recipe& recipe,
                             Heap& heap) const {
  const auto convert_words = [&](auto convert_word) {
    fill_column(first_slot, [=, location = recipe.words[0], words = words_](int64_t iteration) {
      return convert_word(location.read_word(words, iteration));
    });
  };
  const auto link_objects = [&](uint32_t index, int64_t iteration_offset) {
    fill_column(first_slot, [=, this](int64_t iteration) {
      return get_object(index, iteration + iteration_offset);
    });
  };
  switch (recipe.representation) {
    case Representation::kTagged:
      return convert_words([](uint64_t word) { return Value::from_bits(word); });
    case Representation::kFixnum:
      return convert_words(
          [](uint64_t word) { return Value::from_fixnum(static_cast<int64_t>(word)); });
    case Representation::kBoolean:
      return convert_words([](uint64_t word) { return Value::from_boolean(word != 0); });
    case Representation::kFloat:
      return convert_words([&heap](uint64_t word) {
        return make_float_unchecked(heap, std::bit_cast<double>(word));
      });
    case Representation::kVirtual:
      return link_objects(recipe.index, 0);
    default: {
      const CommitPlan::Variable& variable = plan_.variables[recipe.index];
      link_objects(variable.next.index, -1);
      *first_slot = Value::from_bits(variable.initial.read_word(words_, 0));
    }
  }
}

ObjectBlock::ObjectBlock(const CommitPlan& plan, const uint64_t* words, int64_t iteration_count,
                         Heap& heap)
    : plan_(plan), words_(words), iteration_count_(iteration_count) {
  for (const CommitPlan::Object& object : plan.objects) stride_ += count_words(object);
  Value* address = heap.allocate_unchecked(stride_ * iteration_count);
  first_objects_.reserve(plan.objects.size());
  for (const CommitPlan::Object& object : plan.objects) {
    first_objects_.push_back(
        object.type == kPairType
            ? Value::from_address(address, Value::kPairTag)
            : Heap::initialize_object(address, Header(object.type, object.fields.size())));
    address += count_words(object);
  }
  for (size_t index = 0; index < plan.objects.size(); ++index) {
    const CommitPlan::Object& object = plan.objects[index];
    Value* slot = first_objects_[index].get_address();
    const Value* end = slot + count_words(object);
    const auto repeat_word = [this](Value* first) {
      fill_column(first, [word = *first](int64_t) { return word; });
    };
    if (object.type != kPairType) repeat_word(slot++);
    for (const CommitPlan::Recipe& field : object.fields) fill_field(slot++, field, heap);
    if (slot != end) repeat_word(slot);  // The padding.
  }
}

}  // namespace alate::loops
