#include "simd/math_calls.h"

#include "math/array_functions.h"
#include "simd/lane_packing.h"

namespace alate::simd {
namespace {

/// Packs the active lanes if enough others would be wasted. Those are often outside the domain of
/// the function, where it is slow.
template <size_t kArity>
bool call_on_active_lanes(const Step& step, Frame& frame,
                          const std::array<double*, kArity>& arguments, auto call_function) {
  const LanePacker* packer = find_lane_packer(step.instruction_set);
  if (packer == nullptr) return false;
  auto* numbers = reinterpret_cast<double*>(frame.words);
  const int64_t count = pad_lane_count(frame.lane_count);
  LaneSet lanes;
  const int64_t active_count =
      packer->find_lanes(numbers + step.sources.back().index, count, lanes);
  if (2 * active_count > count) return false;
  alignas(64) double buffers[kArity][kMaxLaneCount];
  for (size_t index = 0; index < kArity; ++index)
    packer->pack_lanes(arguments[index], count, lanes, buffers[index]);
  call_function(buffers[0], buffers[kArity - 1], buffers[0], active_count);
  packer->unpack_lanes(buffers[0], count, lanes, numbers + step.destination.index);
  return true;
}

template <auto kFunction>
bool run_array_function(const Step& step, Frame& frame) {
  const auto function = math::get_array_functions(step.instruction_set).*kFunction;
  constexpr size_t kArity =
      std::is_same_v<decltype(function), const math::ArrayFunctions::Unary> ? 1 : 2;
  const auto call_function = [function](double* left, [[maybe_unused]] double* right,
                                        double* results, auto count) {
    if constexpr (kArity == 1) {
      function(left, results, count);
    } else {
      function(left, right, results, count);
    }
  };
  const int64_t count = pad_lane_count(frame.lane_count);
  auto* numbers = reinterpret_cast<double*>(frame.words);
  double* results = numbers + step.destination.index;
  std::array<double*, kArity> arguments;
  for (size_t index = 0; index < kArity; ++index) {
    // At most one operand is uniform, so `results` can hold its copies.
    const Location source = step.sources[index];
    arguments[index] = source.is_varying ? numbers + source.index : results;
    if (!source.is_varying) std::fill_n(results, count, numbers[source.index]);
  }
  if (step.mask == kNoValue || !call_on_active_lanes(step, frame, arguments, call_function)) {
    call_function(arguments.front(), arguments.back(), results, count);
  }
  return true;
}

}  // namespace

Primitive select_math_primitive(Opcode opcode) {
  using Functions = math::ArrayFunctions;
  constexpr Primitive kPrimitives[] = {
      run_array_function<&Functions::exp>,        run_array_function<&Functions::log>,
      run_array_function<&Functions::sin>,        run_array_function<&Functions::cos>,
      run_array_function<&Functions::tan>,        run_array_function<&Functions::asin>,
      run_array_function<&Functions::acos>,       run_array_function<&Functions::atan>,
      run_array_function<&Functions::normal_cdf>, run_array_function<&Functions::normal_quantile>,
      run_array_function<&Functions::pow>,        run_array_function<&Functions::atan2>};
  return kPrimitives[static_cast<int>(opcode) - static_cast<int>(Opcode::kExp)];
}

}  // namespace alate::simd
