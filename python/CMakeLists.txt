# The Python package, put together in python/ of the build folder. pip runs this through setup.py.
forbid_exit_time_destructors()
find_package(Python 3.9 REQUIRED COMPONENTS Interpreter Development.Module)
# Not by way of PATH: with /bin first, Debian's copy is found in /lib, and looks for /include.
find_package(pybind11 2.10 CONFIG REQUIRED NO_SYSTEM_ENVIRONMENT_PATH)

set(package_folder ${CMAKE_CURRENT_BINARY_DIR}/relay)

file(GLOB native_sources CONFIGURE_DEPENDS native/*.cpp)
pybind11_add_module(relay_python NO_EXTRAS ${native_sources})
set_target_properties(relay_python PROPERTIES OUTPUT_NAME _native
                                              LIBRARY_OUTPUT_DIRECTORY ${package_folder})
target_compile_definitions(relay_python PRIVATE RELAY_VERSION_TEXT="${PROJECT_VERSION}")
target_link_libraries(relay_python PRIVATE relay_internals)
# Another module in the same interpreter may hold another version of Relay.
target_link_options(relay_python PRIVATE LINKER:--exclude-libs,ALL)

file(GLOB python_sources CONFIGURE_DEPENDS relay/*.py)
file(COPY ${python_sources} DESTINATION ${package_folder})
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${python_sources})

# What setup.py adds to the wheel. A plain `cmake --install` leaves it out.
install(TARGETS relay_python DESTINATION . COMPONENT wheel EXCLUDE_FROM_ALL)
if(TARGET relay-launcher)
  install(TARGETS relay-launcher DESTINATION bin COMPONENT wheel EXCLUDE_FROM_ALL)
endif()
