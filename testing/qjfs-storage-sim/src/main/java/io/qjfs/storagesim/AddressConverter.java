package io.qjfs.storagesim;

import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses and resolves a {@code HOST:PORT} command line argument. */
public final class AddressConverter implements ITypeConverter<InetSocketAddress> {
  private static final Pattern HOST_AND_PORT = Pattern.compile("(.+):(\\d{1,5})");

  @Override
  public InetSocketAddress convert(String value) {
    Matcher matcher = HOST_AND_PORT.matcher(value);
    if (!matcher.matches()) {
      throw new TypeConversionException("expected HOST:PORT, but got '" + value + "'");
    }
    var address = new InetSocketAddress(matcher.group(1), Integer.parseInt(matcher.group(2)));
    if (address.isUnresolved()) {
      throw new TypeConversionException("cannot resolve the host of '" + value + "'");
    }
    return address;
  }
}
