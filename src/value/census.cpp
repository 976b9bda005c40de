#include "value/census.h"

namespace alate {

Census::Census(std::span<const PayerId> payers, PayerId next_payer) : next_payer_(next_payer) {
  for (const PayerId payer : payers) retained_bytes_.emplace(payer, 0);
  NodeObject::current_census_ = this;
}

Census::~Census() { NodeObject::current_census_ = nullptr; }

void Census::record_reference(const NodeObject& object) {
  const PayerId payer = object.get_payer();
  if (payer == adopter_ || adopter_ == kNoPayer || payer == kStoragePayer || payer >= next_payer_ ||
      retained_bytes_.contains(payer)) {
    return;
  }
  if (object.replace_payer(payer, adopter_)) adopted_bytes_ += get_shared_block_size(&object);
}

void Census::record_object(const NodeObject& object) {
  const auto entry = retained_bytes_.find(object.get_payer());
  adopter_ = kNoPayer;
  if (entry == retained_bytes_.end()) return;
  adopter_ = entry->first;
  entry->second += object.get_memory_size();
}

}  // namespace alate
