%% The programs of patterns.scm. A failed pattern match is a wrong answer.
%% Usage: erlc patterns.erl && erl -noshell +S N +P 1048576 -s patterns main BENCHMARK -s erlang halt
-module(patterns).
-export([main/1]).

main(Arguments) -> process_flag(trap_exit, false), run_benchmark(Arguments).

run_benchmark([server]) -> measure_server(100, 20_000);
run_benchmark([selective]) -> measure_selective_receive(1_000_000);
run_benchmark([records]) ->
    measure_echo(records, 100_000, [{trade, Index, Index * 1.5} || Index <- lists:seq(0, 99)],
                 fun erlang:length/1);
run_benchmark([floats]) ->
    measure_echo(floats, 500_000, make_floats(1000, 1.5), fun erlang:byte_size/1);
run_benchmark([timeouts]) -> measure_timeouts(2_000_000);
run_benchmark([fan_out]) -> measure_fan_out(fan_out, 1000, 3000);
run_benchmark([cold]) -> measure_fan_out(cold, 500_000, 4);
run_benchmark([pipeline]) -> measure_pipeline(200);
run_benchmark([monitors]) -> measure_monitors(1_000_000);
run_benchmark([scatter_gather]) -> measure_scatter_gather(2500);
run_benchmark([state]) -> measure_state(2_000_000);
run_benchmark([sleepers]) -> measure_sleepers(20_000, 100).

measure_rate(Name, Count, Unit, Function) ->
    {Microseconds, _} = timer:tc(Function),
    io:format("~s ~w ~s~n", [Name, Count * 1_000_000 div Microseconds, Unit]).

repeat_times(Count, Function) -> repeat_times(0, Count, Function).
repeat_times(Count, Count, _) -> ok;
repeat_times(Index, Count, Function) -> Function(Index), repeat_times(Index + 1, Count, Function).

sum_messages(0, Total) -> Total;
sum_messages(Count, Total) -> receive Value -> sum_messages(Count - 1, Total + Value) end.

%% A binary is immutable, so a send shares one of more than 64 bytes instead of copying it.
make_floats(Count, Value) -> binary:copy(<<Value/float-native>>, Count).

echo_messages() -> receive {Sender, Value} -> Sender ! Value, echo_messages() end.

run_in_parallel(Count, Function) ->
    Parent = self(),
    repeat_times(Count, fun(Index) -> spawn_link(fun() -> Function(Index), Parent ! 1 end) end),
    Count = sum_messages(Count, 0).

%% The protocol of gen_server:call, without its callback dispatch.
call_server(Server, Request) ->
    Alias = monitor(process, Server, [{alias, demonitor}]),
    Server ! {call, Alias, Request},
    receive
        {Alias, Reply} -> demonitor(Alias, [flush]), Reply;
        {'DOWN', Alias, _, _, Reason} -> exit(Reason)
    after 60_000 -> exit(timeout)
    end.

serve_table() ->
    receive
        {call, From, {put, Key, Value}} -> put(Key, Value), From ! {From, ok};
        {call, From, {get, Key}} -> From ! {From, {ok, get(Key)}}
    end,
    serve_table().

measure_server(ClientCount, CallCount) ->
    Server = spawn_link(fun serve_table/0),
    RunClient = fun(Key) ->
        repeat_times(CallCount div 2, fun(Value) ->
            call_server(Server, {put, Key, Value}),
            {ok, Value} = call_server(Server, {get, Key})
        end)
    end,
    measure_rate(server, ClientCount * CallCount, "calls/s",
                 fun() -> run_in_parallel(ClientCount, RunClient) end).

measure_exchanges(Name, Count, Exchange) ->
    measure_rate(Name, 2 * Count, "messages/s", fun() -> repeat_times(Count, Exchange) end).

measure_selective_receive(Count) ->
    Peer = spawn_link(fun echo_messages/0),
    repeat_times(20, fun(Index) -> self() ! {unrelated, Index} end),
    measure_exchanges(selective, Count, fun(Index) ->
        Peer ! {self(), {result, Index}},
        receive {result, Value} -> Index = Value end
    end).

measure_echo(Name, Count, Payload, GetLength) ->
    Peer = spawn_link(fun echo_messages/0),
    Expected = GetLength(Payload),
    measure_exchanges(Name, Count, fun(_) ->
        Peer ! {self(), Payload},
        receive Value -> Expected = GetLength(Value) end
    end).

echo_with_timeout() ->
    receive {Sender, Value} -> Sender ! Value, echo_with_timeout() after 60_000 -> ok end.

measure_timeouts(Count) ->
    Peer = spawn_link(fun echo_with_timeout/0),
    measure_exchanges(timeouts, Count, fun(Index) ->
        Peer ! {self(), Index},
        receive Value -> Index = Value after 60_000 -> exit(timeout) end
    end).

count_ticks(Count, Price) ->
    receive
        {tick, Sequence, <<Bid/float-native, Ask/float-native, _/binary>>} ->
            Count = Sequence,
            count_ticks(Count + 1, Bid + Ask);
        {report, Sender} -> Sender ! Count, count_ticks(Count, Price)
    end.

measure_fan_out(Name, ProcessCount, RoundCount) ->
    Pids = list_to_tuple([spawn(fun() -> count_ticks(0, 0.0) end) || _ <- lists:seq(1, ProcessCount)]),
    Quotes = make_floats(12, 101.25),
    SendTicks = fun(Sequence) ->
        repeat_times(ProcessCount, fun(Index) ->
            Pid = element(Index * 7919 rem ProcessCount + 1, Pids),
            Pid ! {tick, Sequence, Quotes},
            Index rem 100 =:= 99 andalso begin
                Pid ! {report, self()},
                receive Count -> Count = Sequence + 1 end
            end
        end)
    end,
    SendTicks(0),
    measure_rate(Name, ProcessCount * RoundCount, "messages/s",
                 fun() -> repeat_times(RoundCount, fun(Index) -> SendTicks(Index + 1) end) end).

forward_count(Next) -> receive Count -> Next ! Count + 1, forward_count(Next) end.

measure_pipeline(WindowCount) ->
    First = lists:foldl(fun(_, Next) -> spawn(fun() -> forward_count(Next) end) end,
                        self(), lists:seq(1, 4)),
    RunWindow = fun(_) ->
        repeat_times(10_000, fun(Index) -> First ! Index end),
        49_995_000 + 40_000 = sum_messages(10_000, 0)
    end,
    measure_rate(pipeline, 5 * 10_000 * WindowCount, "messages/s",
                 fun() -> repeat_times(WindowCount, RunWindow) end).

measure_monitors(Count) ->
    MonitorChild = fun(Index) ->
        {_, Ref} = spawn_monitor(fun() -> Index end),
        receive {'DOWN', Ref, _, _, normal} -> ok end
    end,
    measure_rate(monitors, Count, "processes/s", fun() -> repeat_times(Count, MonitorChild) end).

measure_scatter_gather(RoundCount) ->
    Parent = self(),
    RunRound = fun(_) ->
        repeat_times(200, fun(Index) ->
            spawn_link(fun() -> Parent ! {Index, make_floats(250, Index)} end)
        end),
        lists:foreach(fun({Index, <<_:1992/binary, Last/float-native>>}) -> true = Last == Index end,
                      [receive Result -> Result end || _ <- lists:seq(1, 200)])
    end,
    measure_rate(scatter_gather, 200 * RoundCount, "processes/s",
                 fun() -> repeat_times(RoundCount, RunRound) end).

serve_state(State) ->
    receive
        {Sender, Value} ->
            Sender ! element(1, State),
            serve_state({Value + 1, Sender, [Value, Value]})
    end.

measure_state(Count) ->
    Peer = spawn_link(fun() -> serve_state({0}) end),
    measure_exchanges(state, Count, fun(Index) ->
        Peer ! {self(), Index},
        receive Value -> Index = Value end
    end).

measure_sleepers(ProcessCount, SleepCount) ->
    RunSleeper = fun(_) -> repeat_times(SleepCount, fun(_) -> receive after 1 -> ok end end) end,
    measure_rate(sleepers, ProcessCount * SleepCount, "timers/s",
                 fun() -> run_in_parallel(ProcessCount, RunSleeper) end).
