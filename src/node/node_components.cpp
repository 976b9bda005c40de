#include "node/components/admin_component.h"
#include "node/components/catalog_component.h"
#include "node/components/drain_component.h"
#include "node/components/fence_component.h"
#include "node/components/group_component.h"
#include "node/components/job_component.h"
#include "node/components/migration_component.h"
#include "node/components/name_component.h"
#include "node/components/output_component.h"
#include "node/components/scope_component.h"
#include "node/components/signal_component.h"
#include "node/components/startup_component.h"
#include "node/components/statistics_component.h"
#include "node/components/task_component.h"
#include "node/components/transfer_component.h"
#include "node/monitoring/monitoring_component.h"
#include "node/node.h"
#include "node/node_collector.h"
#include "node/profiling/profile_component.h"
#include "node/profiling/trace_component.h"
#include "node/proxy/cell_migration_component.h"
#include "node/proxy/proxy_component.h"
#include "node/proxy/reference_component.h"
#include "node/services/service_component.h"
#include "node/storage/storage_component.h"

namespace alate {

void add_node_components(Node& node) {
  node.add_component<StatisticsComponent>();
  node.add_component<CatalogComponent>();

  // Values: code, segments and node-bound objects.
  node.add_component<NodeCollector>();
  node.add_component<ReferenceComponent>();
  node.add_component<TransferComponent>();
  node.add_component<ProxyComponent>();
  node.add_component<CellMigrationComponent>();
  node.add_component<OutputComponent>();

  // Processes.
  node.add_component<FenceComponent>();
  node.add_component<ScopeComponent>();
  node.add_component<SignalComponent>();
  node.add_component<GroupComponent>();
  node.add_component<NameComponent>();
  node.add_component<StartupComponent>();
  node.add_component<MigrationComponent>();
  node.add_component<DrainComponent>();

  // Tasks and data.
  node.add_component<StorageComponent>();
  node.add_component<TaskComponent>();
  node.add_component<JobComponent>();
  node.add_component<ServiceComponent>();

  // Operations.
  node.add_component<AdminComponent>();
  node.add_component<MonitoringComponent>();
  node.add_component<ProfileComponent>();
  node.add_component<TraceComponent>();
}

}  // namespace alate
