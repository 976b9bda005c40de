set(simulation ${PROJECT_SOURCE_DIR}/tests/unit/cluster/simulation)
add_executable(simulator main.cpp ${simulation}/../simulated_network.cpp ${simulation}/history.cpp
               ${simulation}/model_node.cpp ${simulation}/random_scenario.cpp
               ${simulation}/simulation.cpp)
link_layer(simulator cluster)
target_include_directories(simulator PRIVATE ${PROJECT_SOURCE_DIR}/tests)
set_target_properties(simulator PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
