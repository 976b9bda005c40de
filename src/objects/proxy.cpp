#include "objects/proxy.h"

namespace alate {
namespace {

std::atomic<size_t> live_count = 0;
std::function<void(GlobalId)> collection_listener;

}  // namespace

Proxy::Proxy(GlobalId id, ByteView descriptor) : BoundObject(id, descriptor) {
  live_count += !has_flag(kConsole);
}

size_t Proxy::get_live_count() { return live_count; }

Proxy::~Proxy() {
  live_count -= !has_flag(kConsole);
  if (collection_listener) collection_listener(get_id());
}

std::optional<CellState> find_latest_state(BoundObject& cell) {
  BoundObject& target = cell.resolve_moves();
  if (target.is_proxy()) return static_cast<Proxy&>(target).get_cell_cache().find_state();
  return static_cast<SharedCell&>(target).get_state();
}

void Proxy::set_collection_listener(std::function<void(GlobalId)> listener) {
  collection_listener = std::move(listener);
}

}  // namespace alate
