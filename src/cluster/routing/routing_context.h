#pragma once

#include "cluster/membership/membership.h"
#include "cluster/routing/backlog_replicas.h"
#include "cluster/routing/location_registry.h"
#include "cluster/routing/loss_table.h"
#include "cluster/routing/missed_messages.h"
#include "cluster/routing/route_table.h"
#include "cluster/routing/serial_leases.h"
#include "cluster/routing/signal_host.h"
#include "cluster/routing/undelivered_messages.h"
#include "cluster/routing/watch_table.h"

namespace alate {

class HoldTable;
class HostingTracker;
class LossReporter;
class RetainedSignals;
class RouteResolver;
class SignalReceiver;
class SignalRetries;
class SignalSender;

/// How the parts of a SignalService reach each other, and the tables that they share.
struct RoutingContext {
  Endpoint& endpoint;
  Membership& membership;
  RequestService& requests;
  SignalHost& host;
  const NodeId self;

  RouteResolver& resolver;
  SignalSender& sender;
  SignalReceiver& receiver;
  HoldTable& holds;
  RetainedSignals& retained;
  LossReporter& reporter;
  SignalRetries& retries;
  HostingTracker& hosting;

  SendGate gate{};
  RouteTable routes{gate};
  LossTable losses{gate};
  WatchTable watches;
  SerialLeases leases;
  LocationRegistry registry;
  UndeliveredMessages undelivered;
  MissedMessages missed;
  BacklogReplicas replicas;
};

}  // namespace alate
