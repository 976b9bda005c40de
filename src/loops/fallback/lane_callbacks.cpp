#include "loops/fallback/lane_callbacks.h"

#include "loops/fallback/evaluator.h"
#include "loops/lowering/commit.h"
#include "vm/instruction_semantics.h"

namespace alate::loops {
namespace {

/// Compiled code does not poll. This ends a batch whose lane calls have taken about 4 ms.
constexpr int64_t kMinFuel = -2'000'000;

Heap& get_heap(void* context) { return static_cast<CallContext*>(context)->get_heap(); }

bool has_room(const Heap& heap, size_t word_count) {
  return word_count < Heap::kLargeObjectWords &&
         heap.registers.top - heap.registers.soft_limit < Evaluator::kMaxExcessWordCount;
}

uint64_t link_words(void* context, uint64_t first, uint64_t second, uint64_t next) {
  // Each chain is consumed by a call, which checks the size of the nursery.
  const Value bytes =
      allocate_object_unchecked(get_heap(context), ObjectType::kBytevector, sizeof(WordLink));
  return std::bit_cast<uint64_t>(new (bytes.get_address() + 1)
                                     WordLink{first, second, std::bit_cast<const WordLink*>(next)});
}

uint64_t get_heap_top(void* context, uint64_t /*a*/, uint64_t /*b*/, uint64_t /*c*/) {
  return std::bit_cast<uint64_t>(get_heap(context).registers.top);
}

uint64_t make_pair(void* context, uint64_t car, uint64_t cdr, uint64_t /*c*/) {
  Heap& heap = get_heap(context);
  if (!has_room(heap, 2)) return kSignal.get_bits();
  return make_pair_unchecked(heap, Value::from_bits(car), Value::from_bits(cdr)).get_bits();
}

uint64_t make_number(void* context, uint64_t numerator_bits, uint64_t exactness,
                     uint64_t denominator_bits) {
  const auto numerator = std::bit_cast<double>(numerator_bits);
  const auto denominator = std::bit_cast<double>(denominator_bits);
  // The call may be hoisted above the checks that make a fraction valid.
  const bool is_fraction =
      std::abs(numerator) <= kExactBound && denominator >= 1 && denominator <= kExactBound;
  Heap& heap = get_heap(context);
  if (!has_room(heap, 4) || (exactness != 0 && !is_fraction)) return kSignal.get_bits();
  return make_number_value(heap, numerator, exactness != 0, denominator).get_bits();
}

uint64_t make_object(void* context, uint64_t header_word, uint64_t /*b*/, uint64_t /*c*/) {
  Heap& heap = get_heap(context);
  const Header header(Value::from_bits(header_word));
  if (!has_room(heap, header.get_word_count())) return kSignal.get_bits();
  Value* const words = heap.allocate_unchecked(header.get_word_count());
  std::fill_n(words, header.get_word_count(), Value{});
  return Heap::initialize_object(words, header).get_bits();
}

Value run_lane_call(CallContext& call, const WordLink& descriptor,
                    std::span<const Value> operands) {
  const auto options = std::bit_cast<LaneCallOptions>(descriptor.second);
  const WordLink& batch = *descriptor.next;
  const WriteSet writes{static_cast<ObjectTypeSet>(batch.second >> 32),
                        static_cast<ObjectTypeSet>(batch.second), batch.next};
  Evaluator evaluator(call,
                      options.may_change_owned_objects ? std::bit_cast<const Value*>(batch.first)
                                                       : call.get_heap().registers.top,
                      writes, kMinFuel);
  const Value result =
      descriptor.first != 0
          ? evaluator.call_builtin(*std::bit_cast<const Builtin*>(descriptor.first), options.access,
                                   operands)
          : evaluator.call_procedure(operands.first(operands.size() - options.has_parameters),
                                     options.has_parameters
                                         ? operands.back()
                                         : call.get_dynamic(DynamicRegister::kParameters));
  // Otherwise the result may be shared by several lanes, passes or call sites.
  return options.may_return_new_object || !evaluator.is_new_object(result) ? result : kSignal;
}

template <bool kHasChain>
uint64_t call_in_lane(void* context, uint64_t first, uint64_t others, uint64_t descriptor_address) {
  const auto& descriptor = *std::bit_cast<const WordLink*>(descriptor_address);
  boost::container::small_vector<Value, 8> operands = {Value::from_bits(first)};
  if (!kHasChain) operands.push_back(Value::from_bits(others));
  for (const auto* link = std::bit_cast<const WordLink*>(others); kHasChain && link != nullptr;
       link = link->next) {
    operands.push_back(Value::from_bits(link->first));
    operands.push_back(Value::from_bits(link->second));
  }
  const size_t count = std::bit_cast<LaneCallOptions>(descriptor.second).operand_count;
  if (operands.size() < count) return kSignal.get_bits();
  return run_lane_call(*static_cast<CallContext*>(context), descriptor, {operands.data(), count})
      .get_bits();
}

}  // namespace

namespace callbacks {

const simd::Callback kLinkWords = link_words;
const simd::Callback kGetHeapTop = get_heap_top;
const simd::Callback kMakePair = make_pair;
const simd::Callback kMakeNumber = make_number;
const simd::Callback kMakeObject = make_object;
const simd::Callback kCallInLane = call_in_lane<false>;
const simd::Callback kCallInLaneWithChain = call_in_lane<true>;

}  // namespace callbacks
}  // namespace alate::loops
