#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>

#include "value/node_object.h"

namespace alate {

/// Measures how much of the shared space each payer retains, from the objects that the constructing
/// thread marks and traces during one CollectionCycle.
///
/// The creator of an object pays for it. An object that came from a server, or whose payer has
/// exited, is adopted by the first payer through whose processes or objects it is reached.
class Census {
 public:
  /// A payer has exited if it is not in `payers` and its id is below `next_payer`.
  Census(std::span<const PayerId> payers, PayerId next_payer);
  ~Census();
  Census(const Census&) = delete;
  Census& operator=(const Census&) = delete;

  /// Sets the payer that adopts what is marked next.
  void set_adopter(PayerId payer) { adopter_ = payer; }
  /// Roughly how much has been adopted since the last call.
  size_t take_adopted_bytes() { return std::exchange(adopted_bytes_, 0); }
  size_t get_retained_bytes(PayerId payer) const { return retained_bytes_.at(payer); }

  /// Called for each reference to `object`.
  void record_reference(const NodeObject& object);
  /// Called once for each live `object`, before it is traced.
  void record_object(const NodeObject& object);

 private:
  boost::unordered_flat_map<PayerId, size_t> retained_bytes_;
  PayerId next_payer_;
  PayerId adopter_ = kNoPayer;
  size_t adopted_bytes_ = 0;
};

}  // namespace alate
