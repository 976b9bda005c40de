#include "objects/proxy.h"

namespace alate {
namespace {

std::mutex listener_mutex;
std::function<void(GlobalId)> collection_listener;

}  // namespace

Proxy::~Proxy() {
  const std::lock_guard lock(listener_mutex);
  if (collection_listener) collection_listener(get_id());
}

void Proxy::set_collection_listener(std::function<void(GlobalId)> listener) {
  const std::lock_guard lock(listener_mutex);
  collection_listener = std::move(listener);
}

}  // namespace alate
