# The test rig kept the ports of failed tries

**Found by** an independent tester of the operator's tools, a model. It is no bug of the server.

**How it showed.** On a busy machine one call of `free_ports(100)` held 12,731 ports, and other runs ended with "no free port is left".

**Cause.** A try that met a taken port kept those before it, which broke up the free runs further.

**Fix.** A failed try gives its ports back, and the number of tries is bounded. **Cost:** none.

**Test.** `tests/sim/test_sim_ports.py`.
