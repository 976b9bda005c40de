#pragma once

#include <memory>
#include <mutex>

#include "objects/bound_object.h"
#include "objects/cell_cache.h"
#include "objects/cell_registry.h"

namespace alate {

/// Stands for an object on another node, or for one of this node that has been collected. src/node
/// sends each operation to the home.
class Proxy final : public BoundObject {
 public:
  /// Use BoundStore::intern_reference.
  Proxy(GlobalId id, ByteView descriptor);
  ~Proxy() override;

  /// The number of proxies, other than those of consoles, that have not been collected.
  static size_t get_live_count();

  /// Sets what is called, on the collector's thread, with the id of each collected proxy. Call it
  /// only while the collector is stopped.
  static void set_collection_listener(std::function<void(GlobalId)> listener);

  /// Only for a cell.
  CellCache& get_cell_cache() const { return cell_cache_; }

  /// State of a higher layer, created on first use. Every call must name the same type.
  template <typename State>
  State& get_state() {
    std::call_once(state_flag_, [&] { state_ = std::make_shared<State>(); });
    return *static_cast<State*>(state_.get());
  }

 private:
  mutable CellCache cell_cache_;
  std::once_flag state_flag_;
  std::shared_ptr<void> state_;
  CellRegistration registration_{get_id()};
};

/// The present state of the shared `cell` at its home, and elsewhere that of its CellCache.
std::optional<CellState> find_latest_state(BoundObject& cell);

}  // namespace alate
