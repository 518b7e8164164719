package io.qjfs.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.client.impl.DfsClientConf;
import org.apache.hadoop.ipc.Client;
import org.junit.jupiter.api.Test;

class ClientConfigurationsTest {
  @Test
  void restoresDefaultTimeoutsAndKeepsOtherKeysAfterAReload() {
    var resource = new Configuration(false);
    resource.set("ipc.client.ping", "false");
    resource.set("ipc.ping.interval", "1000");
    resource.set("ipc.client.rpc-timeout.ms", "1000");
    resource.set("dfs.client.failover.sleep.base.millis", "1");
    resource.set("dfs.client.failover.proxy.provider.site", "Provider");
    var shipped = new Configuration();
    shipped.addResource(resource);

    Configuration defaults = ClientConfigurations.restoreDefaultTimeouts(shipped);
    defaults.reloadConfiguration();

    assertThat(defaults.getBoolean("ipc.client.ping", true)).isTrue();
    assertThat(Client.getPingInterval(defaults)).isEqualTo(60_000);
    assertThat(Client.getRpcTimeout(defaults)).isEqualTo(Client.getRpcTimeout(new Configuration()));
    assertThat(new DfsClientConf(defaults).getFailoverSleepBaseMillis()).isEqualTo(500);
    assertThat(defaults.get("dfs.client.failover.proxy.provider.site")).isEqualTo("Provider");
    assertThat(Client.getPingInterval(shipped)).isEqualTo(1000);
  }
}
