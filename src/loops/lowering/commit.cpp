#include "loops/lowering/commit.h"

#include <boost/container/small_vector.hpp>
#include <numeric>

#include "heap/differentiated.h"
#include "loops/object_block.h"
#include "loops/translation/accumulations.h"
#include "math/random_generator.h"
#include "vm/instruction_semantics.h"

namespace alate::loops {
namespace {

using Values = boost::container::small_vector<Value, 16>;

/// Allocates without checking the limit, as the VM does, because a batch is bounded.
class Committer {
 public:
  Committer(const CommitPlan& plan, const BatchMemory& memory, Heap& heap)
      : plan_(plan), memory_(memory), heap_(heap), objects_(plan.objects.size()) {}

  /// For a plan whose iterations have no other work.
  void commit_only_store(int64_t iteration_count) {
    const CommitPlan::Store& store = plan_.stores.front();
    const Location mask = store.mask;
    if (stores_float_column(store) && !memory_.derivatives)
      return store_floats(store, iteration_count);
    for (int64_t iteration = 0; iteration < iteration_count; ++iteration) {
      if (mask.stride == 1) {
        const uint64_t* column = memory_.words + mask.offset;
        iteration =
            std::find(column + iteration, column + iteration_count - 1, simd::kTrueMask) - column;
      }
      if (mask.read_word(memory_.words, iteration) == 0) continue;
      iteration_ = iteration;
      store_value(store.destination, store.content);
    }
  }

  void commit_iterations(int64_t iteration_count) {
    if (plan_.opaque_count == 0 && plan_.objects.empty() && plan_.stores.size() == 1) {
      return commit_only_store(iteration_count);
    }
    const auto variables = std::span(plan_.variables).first(plan_.opaque_count);
    for (const auto& variable : variables) opaque_values_.push_back(read_value(variable.initial));
    Values next_values(variables.size());
    if (ObjectBlock::supports_plan(plan_) && !memory_.derivatives)
      block_.emplace(plan_, memory_.words, iteration_count, heap_);
    const int64_t first_iteration = block_ && plan_.stores.empty() ? iteration_count - 1 : 0;
    for (iteration_ = first_iteration; iteration_ < iteration_count; ++iteration_) {
      for (const CommitPlan::Store& store : plan_.stores) {
        if (read_word(store.mask) != 0) store_value(store.destination, store.content);
      }
      for (size_t index = 0; index < variables.size(); ++index) {
        next_values[index] = make_value(variables[index].next);
      }
      copy_registers(next_values.data(), variables.size(), opaque_values_.data());
    }
  }

  void commit_scratch_array(const CommitPlan::Destination& destination, int64_t iteration_count) {
    const Value array = read_value(destination.object);
    const bool is_raw = destination.type == ObjectType::kF64Vector;
    const size_t length = get_header(array).get_length() /
                          (destination.type == ObjectType::kVector ? 1 : sizeof(double));
    const size_t offset = read_word(destination.index);
    const uint64_t* lanes = memory_.private_words + offset * memory_.lane_count;
    for (size_t index = 0; index < length; ++index, lanes += memory_.lane_count) {
      int64_t lane = iteration_count - 1;
      while (lane >= 0 && lanes[lane] == kFillMarker) --lane;
      if (lane < 0) continue;
      if (is_raw) {
        initialize_slot(array, index, Value::from_bits(lanes[lane]));
      } else if (destination.type == ObjectType::kVector) {
        heap_.store_slot(array, index, make_float(read_private_number(offset + index, lane)));
      } else {
        store_element(array, index, read_private_number(offset + index, lane));
      }
    }
  }

  void commit_log(const CommitPlan::Log& log, int64_t iteration_count) {
    const size_t stride = memory_.lane_count;
    for (iteration_ = 0; iteration_ < iteration_count; ++iteration_) {
      const uint64_t* entry = memory_.private_words + read_word(log.offset) * stride + iteration_;
      const uint64_t* const end = entry + read_word(log.length) * stride;
      for (; entry != end; entry += kLogWordCount * stride) {
        add_to_element(Value::from_bits(entry[kLoggedVector * stride]),
                       entry[kLoggedIndex * stride], entry[kLoggedOperand * stride]);
      }
    }
  }

  void commit_variables(int64_t iteration_count, Value* frame) {
    iteration_ = iteration_count - 1;
    for (uint32_t index = 0; index < plan_.variables.size(); ++index) {
      const CommitPlan::Variable& variable = plan_.variables[index];
      const CommitPlan::Recipe& recipe = index < plan_.opaque_count
                                             ? CommitPlan::Recipe{Representation::kOpaque, index}
                                             : variable.next;
      if (variable.register_index >= 0) {
        frame[variable.register_index] = make_value(recipe);
      } else {
        store_value(variable.destination, recipe);
      }
    }
  }

 private:
  struct AllocatedObject {
    int64_t iteration = -1;
    Value value{};
  };

  void add_to_element(Value vector, uint64_t index_word, uint64_t operand) {
    const size_t index = index_word >> kLogFlagBitCount;
    const auto combine = [index_word](auto left, auto right) {
      return (index_word & kIsSubtraction) != 0 ? left - right : left + right;
    };
    const Value element = load_slot(vector, index);
    const auto integer = static_cast<int64_t>(operand);
    const bool is_integer = (index_word & kIsInteger) != 0;
    const double number =
        is_integer ? static_cast<double>(integer) : std::bit_cast<double>(operand);
    if (F64VectorRef::matches(vector)) {
      initialize_slot(vector, index,
                      std::bit_cast<Value>(combine(std::bit_cast<double>(element), number)));
    } else if (!element.is_fixnum()) {
      heap_.store_slot(vector, index, make_float(combine(get_float(element), number)));
    } else {
      heap_.store_slot(
          vector, index,
          is_integer ? Value::from_fixnum(combine(element.get_fixnum(), integer))
                     : make_float(combine(static_cast<double>(element.get_fixnum()), number)));
    }
  }

  /// Whether `store` puts a column of floats at equidistant indexes of one vector.
  static bool stores_float_column(const CommitPlan::Store& store) {
    const auto has_step = [](const Location& location) {
      return location.step_offset != workspace::kZero;
    };
    const auto& [type, object, index] = store.destination;
    const Location& content = store.content.words[0];
    return type == ObjectType::kVector && store.content.representation == Representation::kFloat &&
           object.stride == 0 && !has_step(object) && index.stride == 0 && content.stride == 1 &&
           !has_step(content) && !has_step(store.mask);
  }

  /// For such a store, whose floats usually need a box.
  void store_floats(const CommitPlan::Store& store, int64_t iteration_count) {
    const Value vector = read_value(store.destination.object);
    const uint64_t* const masks = memory_.words + store.mask.offset;
    const uint64_t* const numbers = memory_.words + store.content.words[0].offset;
    const Location indexes = store.destination.index;
    const size_t mask_stride = store.mask.stride, step = memory_.words[indexes.step_offset];
    size_t element_index = indexes.read_word(memory_.words, 0);
    const Heap::YoungRange nursery = heap_.get_young_range();
    const bool is_young = nursery.contains(vector);
    Value* top = heap_.registers.top;
    for (int64_t iteration = 0; iteration < iteration_count; ++iteration, element_index += step) {
      if (mask_stride == 1 && masks[iteration] == 0) {
        const int64_t next =
            std::find(masks + iteration, masks + iteration_count, simd::kTrueMask) - masks;
        element_index += step * (next - iteration);
        iteration = next;
      }
      if (iteration == iteration_count || masks[mask_stride * iteration] == 0) break;
      const auto number = std::bit_cast<double>(numbers[iteration]);
      Value element = Value::encode_float(number);
      if (!element.is_immediate_float()) {
        top[0] = Header(ObjectType::kFloat, sizeof(double)).get_word();
        top[1] = std::bit_cast<Value>(number);
        element = Value::from_address(std::exchange(top, top + 2), Value::kObjectTag);
      }
      const Value old_element = load_slot(vector, element_index);
      if (is_young || (old_element.is_object() && nursery.contains(old_element))) {
        initialize_slot(vector, element_index, element);  // The slot is already remembered.
      } else {
        heap_.registers.top = top;
        heap_.store_slot(vector, element_index, element);
      }
    }
    heap_.registers.top = top;
  }

  uint64_t read_word(const Location& location) const {
    return location.read_word(memory_.words, iteration_);
  }
  Value read_value(const Location& location) const { return Value::from_bits(read_word(location)); }
  double read_float(const Location& location) const {
    return std::bit_cast<double>(read_word(location));
  }

  /// For a recipe whose first word is a float.
  TapeNumber read_number(const CommitPlan::Recipe& recipe) const {
    return {read_float(recipe.words[0]), memory_.derivatives
                                             ? memory_.derivatives->add_result_node(
                                                   static_cast<NodeId>(recipe.index), iteration_)
                                             : kPlainNode};
  }
  TapeNumber read_private_number(size_t word_index, int64_t iteration) const {
    return {
        std::bit_cast<double>(memory_.private_words[word_index * memory_.lane_count + iteration]),
        memory_.derivatives ? memory_.derivatives->add_private_node(word_index, iteration)
                            : kPlainNode};
  }

  Value make_float(double number) { return make_float_unchecked(heap_, number); }
  [[gnu::always_inline]] Value make_float(TapeNumber number) {
    if (number.node != kPlainNode) [[unlikely]]
      return make_differentiated_float(heap_, number);
    return make_float(number.value);
  }

  /// Into a differentiated vector.
  void store_element(Value vector, size_t index, TapeNumber number) {
    get_element_words(vector)[index] = encode_element(*heap_.registers.tape, number);
  }

  /// For an f64vector with the private words from `offset` on.
  void differentiate_array(Value array, size_t offset) {
    bool has_node = false;
    for (size_t index = 0; index < F64VectorRef(array).get_length(); ++index) {
      const TapeNumber number = read_private_number(offset + index, iteration_);
      has_node |= number.node != kPlainNode;
      store_element(array, index, number);
    }
    if (has_node) mark_vector_differentiated(heap_, *heap_.registers.tape, array);
  }

  Value make_number(const CommitPlan::Recipe& recipe) {
    if (read_word(recipe.words[1]) == 0) return make_float(read_number(recipe));
    return make_number_value(heap_, read_float(recipe.words[0]), read_word(recipe.words[1]) != 0,
                             read_float(recipe.words[2]));
  }

  Value make_array(const CommitPlan::Object& object) {
    const size_t length = read_word(object.fields[1].words[0]);
    const bool is_raw = object.type == ObjectType::kF64Vector;
    const Value fill = make_value(object.fields[2]);
    const Value array =
        allocate_object_unchecked(heap_, object.type, is_raw ? length * sizeof(double) : length);
    const size_t offset = read_word(object.fields[0].words[0]);
    for (size_t index = 0; index < length; ++index) {
      const uint64_t word =
          memory_.private_words[(offset + index) * memory_.lane_count + iteration_];
      Value element = Value::from_bits(word);
      if (!is_raw)
        element = word == kFillMarker ? fill
                                      : make_float(read_private_number(offset + index, iteration_));
      initialize_slot(array, index, element);
    }
    if (is_raw && memory_.derivatives) differentiate_array(array, offset);
    return array;
  }

  Value make_list(const CommitPlan::Object& object) {
    const size_t first = read_word(object.fields[2].words[0]);
    const size_t step = read_word(object.fields[3].words[0]);
    Value list = kNull;
    for (size_t index = read_word(object.fields[1].words[0]); index-- > 0;) {
      list = make_pair_unchecked(
          heap_, make_float(read_private_number(first + index * step, iteration_)), list);
    }
    return list;
  }

  Value make_object(uint32_t object_index) {
    if (block_) return block_->get_object(object_index, iteration_);
    auto& [iteration, value] = objects_[object_index];
    if (iteration == iteration_) return value;
    const CommitPlan::Object& object = plan_.objects[object_index];
    if (object.layout == VirtualObject::Layout::kChoice) {
      return make_value(object.fields[read_word(object.fields[0].words[0]) != 0 ? 1 : 2]);
    }
    iteration = iteration_;
    if (object.layout == VirtualObject::Layout::kPrivateArray) return value = make_array(object);
    if (object.layout == VirtualObject::Layout::kPrivateList) return value = make_list(object);
    const bool is_pair = object.type == kPairType;
    value = is_pair ? make_pair_unchecked(heap_, kFalse, kFalse)
                    : allocate_object_unchecked(heap_, object.type, object.fields.size());
    Value* slot = value.get_address() + !is_pair;
    for (const CommitPlan::Recipe& field : object.fields) *slot++ = make_value(field);
    return value;
  }

  [[gnu::always_inline]] Value make_value(const CommitPlan::Recipe& recipe) {
    switch (recipe.representation) {
      // clang-format off
      case Representation::kTagged: return read_value(recipe.words[0]);
      case Representation::kFixnum: return Value::from_fixnum(read_word(recipe.words[0]));
      case Representation::kFloat: return make_float(read_number(recipe));
      case Representation::kBoolean: return Value::from_boolean(read_word(recipe.words[0]) != 0);
      case Representation::kNumber: return make_number(recipe);
      case Representation::kVirtual: return make_object(recipe.index);
      default: return opaque_values_[recipe.index];
        // clang-format on
    }
  }

  void store_value(const CommitPlan::Destination& destination, const CommitPlan::Recipe& content) {
    const Value object = read_value(destination.object);
    const size_t index = read_word(destination.index);
    if (destination.type == ObjectType::kF64Vector) {
      initialize_slot(object, index, read_value(content.words[0]));
    } else if (destination.type == ObjectType::kDifferentiatedVector) {
      store_element(object, index, read_number(content));
    } else if (destination.type == ObjectType::kRng) {
      auto& generator = *reinterpret_cast<math::RandomGenerator*>(object.get_address() + 1);
      math::RandomGenerator::State state = generator.get_state();
      state[index] = read_word(content.words[0]);
      generator = math::RandomGenerator(state);
    } else {
      store_field_value(heap_, object, index, make_value(content));
    }
  }

  const CommitPlan& plan_;
  const BatchMemory memory_;
  Heap& heap_;
  int64_t iteration_ = 0;
  boost::container::small_vector<AllocatedObject, 16> objects_;
  std::optional<ObjectBlock> block_;
  Values opaque_values_;
};

}  // namespace

Value make_number_value(Heap& heap, double numerator, bool is_exact, double denominator) {
  if (!is_exact) return make_float_unchecked(heap, numerator);
  const int64_t parts[] = {static_cast<int64_t>(numerator), static_cast<int64_t>(denominator)};
  const int64_t factor = std::gcd(parts[0], parts[1]);
  if (factor == parts[1]) return Value::from_fixnum(parts[0] / factor);
  const Value ratio = allocate_object_unchecked(heap, ObjectType::kRatio, 2);
  initialize_slot(ratio, 0, Value::from_fixnum(parts[0] / factor));
  initialize_slot(ratio, 1, Value::from_fixnum(parts[1] / factor));
  return ratio;
}

void store_field_value(Heap& heap, Value object, size_t index, Value content) {
  if (!object.is_pair()) return heap.store_slot(object, index, content);
  index == 0 ? heap.store_car(object, content) : heap.store_cdr(object, content);
}

void commit_batch(const CommitPlan& plan, const BatchMemory& memory, int64_t iteration_count,
                  Heap& heap, Value* frame) {
  Committer committer(plan, memory, heap);
  if (plan.opaque_count > 0 || !plan.stores.empty()) committer.commit_iterations(iteration_count);
  for (const auto& array : plan.scratch_arrays)
    committer.commit_scratch_array(array, iteration_count);
  if (plan.log) committer.commit_log(*plan.log, iteration_count);
  committer.commit_variables(iteration_count, frame);
}

}  // namespace alate::loops
