#pragma once

#include "cluster/proxy/proxy_service.h"
#include "unit/cluster/simulation/model_memory.h"

namespace alate {

struct ModelWorld;

/// Only for a cell at its home.
Dependencies& get_cell_content(const BoundReference& cell);

/// The production proxy service and combiner of one node, over cells whose content is a payload.
class ModelCells {
 public:
  ModelCells(ModelWorld& world, SimulatedNode& node, ModelMemory& memory, Transfer& transfer);

  /// Reads `cell`, or replaces its content. CellHistory gets the result.
  void start_operation(const BoundReference& cell, bool is_write);
  /// Makes the next request wait for `delay` at this node.
  void delay_next_request(Duration delay) { next_delay_ = delay; }
  ProxyService& get_service() { return service_; }

 private:
  class Combiner;

  void handle_request(ProxyRequest&& request);
  void apply_request(const ProxyRequest& request);

  ModelWorld& world_;
  SimulatedNode& node_;
  ModelMemory& memory_;
  ProxyService service_;
  Duration next_delay_{};
};

}  // namespace alate
